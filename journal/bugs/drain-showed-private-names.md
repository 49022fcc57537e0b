# A drain showed a user's file names to others

**Found by.** An independent test of the guards between users, by a model.

**How it showed.** `nodes` showed every user why another's job could not move, with a private path. Root's terminal got the path's escape sequences.

**Cause.** The note was the same for all callers, and tables were printed raw.

**Fix.** Users get only the count of jobs. Every table blanks control characters.

**Test.** `only_the_administrator_sees_what_keeps_a_node_from_draining_and_only_as_text`.

**Cost.** None. The owner still sees the reason in `jobs`.
