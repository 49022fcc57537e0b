# A test counted the cost of the host's pauses

**Found by.** Repeating `a_tree_is_removed_in_fewer_log_entries_than_it_has_folders` on a host with five times more work than CPUs. One of 11 runs took 178 log entries, against a limit of 150. It then failed in a full run too, with 212.

**Cause.** The test was wrong. The maker's node gives a whole tree up only if two folders are recalled within 0.1 s, and the remover's takes its requests for a walk only within 0.25 s. So a pause of the host changes the count, as designed.
Six removals with no pause took 71 to 76 entries. Six with a pause of 0.12 s after the first `unlink` took 157 to 425. Later pauses raised the count in some runs.

The removal also raced the maker's node as that gave its leases back, and paid for each folder that it reached first. That is from reading, and from the time that each part of the tree took.

**Fix.** The test first touches two folders in a row, and requires that the maker's node then gives up nearly all its leases. It has ten tries, each in another part of the tree.
Then it times each step of `rm`, and judges the first run in which no two steps in a row have taken 0.1 s. The count does not decide which run that is, and the limit is unchanged. In 24 runs it was 14 to 96.
Leaving out paused runs was not enough alone: 1 of 27 still failed.

**Cost.** A paused run takes another rack. The entries that recall the maker's leases were left out at first, and [count again](../checking-tests-that-got-easier.md).
