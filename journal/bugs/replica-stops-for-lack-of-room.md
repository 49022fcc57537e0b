# A long queue stopped all managers, and a small disk stopped a member for good

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** On a full rack, 80 MB of queued jobs stopped all three managers, so that nothing could be cancelled. A member of the metadata service whose snapshot had outgrown its disk never came back, though all files were then deleted.

**Cause.** Admission ignored the managers' disks, and chunks left them no room. A replica ignored its leader while a snapshot waited for room, so its state could not shrink.

**Fix.** The leader refuses a job if the queue would need more than its disk has, and storage nodes leave room for managers on their file system. A replica whose snapshot does not fit goes on with its log, and tries a newer one every 3 s.

**Test.** `managers_refuse_jobs_for_which_their_disks_lack_room`. The second fix is incomplete, and has no test. The case that showed the bug now passes, but on a disk of 15 MiB the rack lost its quorum in one run of two when another member was then stopped. We did not find why. Taking the leader's snapshot and shortening the log both still wait for room.

**Cost.** The queue may take an eighteenth of the free space on the leader's disk, which is about 14 MB beside a full storage node.
