# A test counted the cost of the host's pauses

**Found by.** Repeating `a_tree_is_removed_in_fewer_log_entries_than_it_has_folders` on a host with five times more work than CPUs. One of 11 runs took 178 log entries, against a limit of 150.

**Cause.** The test was wrong. The maker's node gives a whole tree up only if two folders are recalled within 0.1 s, and the remover's takes its requests for a walk only within 0.25 s. So a pause of the host changes the count, as designed.
Six removals with no pause took 71 to 76 entries. Six with a pause of 0.12 s after the first `unlink` took 157 to 425. Later pauses raised the count in some runs.

**Fix.** The test times each step of `rm` from its start, and judges the first run in which no two steps in a row have taken 0.1 s. The count does not decide which run that is, and the limit is unchanged.
Timing single steps, from the first one's end, was not enough: 2 of 18 runs still failed.

**Still open.** With the fix, 1 of 27 runs failed with no such pause, on a host with over twice as much work as CPUs. That cause is unknown.

**Cost.** Another rack for each run that the host has paused.
