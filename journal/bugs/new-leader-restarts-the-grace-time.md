# Each new leader started a dead machine's grace time anew

**How it showed.** A login mount died with a lock. With the names group's leader restarted twice, the lock was freed after 69 s, and not within 30.

**Found by** a checker of the promises, on a running rack.

**Cause.** Only the leader counts a session's silence, in its memory.

**Fix** (`leader/silences_copy.rs`). Followers copy the counts once a second, and a new leader goes on from the newest copy that any member has. It still gives each session 5.5 s to be heard. That case now takes 29 s.

**Test.** `a_mount_that_dies_loses_its_locks_though_the_leader_keeps_changing`.

**Cost.** Protocol version 10, and a small message a second for each follower. A machine that comes back in the leader's last second, and is then silent for 5.5 s more, counts as silent throughout.

**Attempt that failed.** Using only the new leader's own copy. A leader that is restarted at once is often elected again, and has none.

**Not taken.** Logging the counts, which would change the format on disk.
