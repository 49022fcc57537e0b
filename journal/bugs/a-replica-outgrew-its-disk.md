# A replica whose files had filled its disk waited for good

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** One of three storage nodes had a disk of 15 MiB, and the names outgrew it. The files were deleted, but it did not come back, so the next failure stopped the rack.

**Cause.** A replica must log the deletions before it can shorten its log, and the log had taken all the room. Nor would the leader's snapshot have fitted, since the next one was due only after as much log again.

**Fix.** A snapshot is also due when the state has shrunk to half. A replica that waits for room asks the others every 2 s. If both are ahead of it, and the leader's files would fit in place of its own, it drops its own and restarts. It then catches up as any replica with an empty disk does.

**Test.** `a_member_that_the_names_have_outgrown_comes_back_once_they_are_deleted`, which failed without the fix, and `a_replica_starts_empty_only_if_that_helps_and_two_others_have_all_that_it_has`. Managers run the same code, but no test fills one's disk in this way.

**Cost.** The node restarts once. Deleting most files costs a few more snapshots, each half as large as the last. While another member is away, the replica still waits, since its copy may then be the second.
