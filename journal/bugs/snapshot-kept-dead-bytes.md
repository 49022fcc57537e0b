# A snapshot kept bytes that had died before it

**Found by.** An independent test of snapshots, by a model.

**How it showed.** A file took two thirds of the rack, and 45% of it had been overwritten. After `snapshot create`, a new file of 8% got `ENOSPC`.

**Cause.** Urgent compaction leaves out what a snapshot shows. Relocation, which handles that, never heard of full disks, and took only files of which a third was dead.

**Fix.** While writers meet full disks, relocation takes the same files and chunks as urgent compaction would, and writers wait for as long as it makes progress.

**Test.** `bytes_that_died_before_a_snapshot_are_freed_when_the_disks_are_full`.

**Cost.** While writers meet full disks, the leader looks at those files' versions up to four times a second.
