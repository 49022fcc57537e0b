# A user could stop all storage nodes for good

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** All three storage nodes stopped after `chmod -R` of 288 files with large attributes under a snapshot, after 128,000 locks on a full rack, and after chunks had taken a disk's last inode. With five nodes, two full disks that held no names made every new file fail.

**Cause.** The limit on names left out locks, inline chunks and sessions, and let every change through that made a snapshot keep an inode. Chunks left bytes free, but no inodes. The limit went by all disks, not the members'.

**Fix.** From version 14, `Names::bytes` counts all of those. A change needs room for what a snapshot would keep, and a lock needs room too. Chunks leave 1,024 inodes. A spare's disk does not count.

**Test.** `what_a_snapshot_would_keep_needs_room`, `locks_need_room_and_leave_some_for_names_and_other_files_locks`, `the_disks_of_spares_do_not_limit_names`, `chunks_leave_the_metadata_service_some_inodes`. Only the last was run without the fix.

**Cost.** With no room for names, a file that a snapshot shows cannot be removed until that snapshot is deleted.
