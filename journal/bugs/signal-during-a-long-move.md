# A signal during a move of over 10 s was dropped

**Found by** an independent test of suspending and moving, by a model.

**How it showed.** `scancel -s` said that the node did not answer, and the signal never arrived.

**Cause.** The node held the request until the move was over, and the command gave up first.

**Fix.** After 2 s the node says that the job is being saved, and the command asks again.

**Test.** `the_sender_of_a_signal_is_told_to_ask_again_while_a_move_lasts`. It was not run on the old code.

**Cost.** None.
