# A disk that could not be read, or had been exchanged, went on counting

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With every read of a storage node failing, the node stayed up and `status` showed all copies. So it did when an older disk was mounted in place of a running node's.
By reading, a failed disk's copies also counted again if a drain was undone at the moment of the failure.

**Cause.** The probe only wrote, and only by path. The scrub would find such copies bad, but repair put them back on the same disk.
The leader's command to change a disk's state did not check that the disk was still in service.

**Fix.** The probe reads back what it wrote, past the page cache, and checks that the folders are those from which the index was built. A disk that is down comes back only by its node's own word.

**Tests.** `a_disk_that_takes_writes_but_cannot_be_read_fails_its_probe`, `a_disk_that_is_exchanged_under_a_running_node_no_longer_counts`,
`a_failed_disks_copies_do_not_count_again_because_its_drain_is_undone`.

**Cost.** One read of a sector each second.
