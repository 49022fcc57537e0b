# A move repeated a listing in `/dev/shm`

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** `tar` archived whole folders twice, with no error, in 4 of 65 moves.

**Cause.** A listing that is over is saved with the highest offset. But `/dev/shm` lists from high offsets to low ones.

**Fix.** It takes that offset for the end.

**Test.** `a_move_repeats_no_listing_in_shared_memory`, whose script failed in three runs of three before.

**Cost.** None.
