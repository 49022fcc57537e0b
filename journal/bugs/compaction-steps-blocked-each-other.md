# Compaction's steps took each other's room

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** A job overwrote a file that took 78% of disks of 140M. One of three storage nodes was killed, and the job got `ENOSPC`.

**Cause.** Eight urgent steps competed for a reserve of one chunk. With two disks left, each step needs both, and two steps could each hold one until both gave up.

**Fix.** No more steps run at once than the smallest disk's reserve has chunks.

**Test.** `a_file_that_takes_most_of_the_rack_can_be_overwritten_while_a_storage_node_fails`. It is a race. With five racks at once on four CPUs, a longer form of it failed in four without the fix, and in none with it.

**Cost.** Disks of under 1G are compacted by fewer steps at once.

With this fix the test still failed in one run of seven, for [another reason](later-batches-took-the-room.md).
