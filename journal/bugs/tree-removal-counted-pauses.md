# A test counted the cost of the host's pauses

**Found by.** Repeating `a_tree_is_removed_in_fewer_log_entries_than_it_has_folders` on a host with five times more work than CPUs. One of 11 runs took 178 log entries, against a limit of 150. It then failed in a full run too, with 212.

**Cause.** The test was wrong. The maker's node gives a whole tree up only if two folders are recalled within 0.1 s, and the remover's takes its requests for a walk only within 0.25 s. So a pause of the host changes the count, as designed.
Six removals with no pause took 71 to 76 entries. Six with a pause of 0.12 s after the first `unlink` took 157 to 425. Later pauses raised the count in some runs.

The removal also raced the maker's node as that gave its leases back, and paid for each folder that it reached first. That is from reading, and from the time that each part of the tree took.

**Fix.** The test first touches two folders in a row, and requires that the maker's node then gives up nearly all its leases. It has ten tries, each in another part of the tree.
Then it times each step of `rm`, and judges the first run in which no two steps in a row have taken 0.1 s. The count does not decide which run that is, and the limit is unchanged. In 24 runs it was 14 to 96.
Leaving out paused runs was not enough alone: 1 of 27 still failed.

**It failed once more,** with "the maker's node keeps its leases". The ten tries were not independent. A folder that is recalled alone takes its 38 leases out of the tree, where no later series finds them, so
three slow pairs left more than the limit of 100 for good. With a pause put into the first three pairs, the count was 404, 267, 202 and 222 after the next four. It also rose, since it includes the remover's own leases.
A login machine, which takes none, now makes the pairs. A pair that took under 0.1 s must free the tree, and after three slower ones the test takes another rack. The product is as it was.

**Then it found a real bug,** with 202 entries. With 40 copies at once on 32 CPUs, 8 of 117 runs passed the limit, with up to 259, and the counts rose in steps of about 40.
We first guessed that a slow subtree outlasted the walk's 0.25 s. Letting removals keep a walk going changed nothing. A log of the wants showed that some folders did not count as listed, so each of their 20 subfolders was delegated alone.
Only a listing that a lease answered was noted. Since a lookup no longer waits for the lease that it earns, the listing can overtake that lease. A node now also remembers the last eight folders that it has listed.
In 120 runs like those the count was then at most 67. The usual count rose from about 40 to 63, probably since the same race had sometimes led to a want for the whole tree.

**Cost.** A paused run takes another rack. The entries that recall the maker's leases were left out at first, and [count again](../checking-tests-that-got-easier.md).
