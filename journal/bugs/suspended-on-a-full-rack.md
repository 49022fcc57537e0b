# A suspension on a full rack killed its job

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job kept each file in `/tmp` for only 2 s, so none was ever sent. With the storage nodes full, `suspend` succeeded, and the job later failed because its writes could not be saved.

**Cause.** There was no room for the job's manifest, so it was frozen in place. Its file was sent 5 s after it was written, and refused for good. A preemption freezes a job in the same way.

**Fix.** Each suspension in place saves the job's `/tmp` at once. If there is no room or quota for that, it is refused, and the job has 5 s more to delete those files.

**Test.** `a_suspension_on_a_full_rack_harms_no_job`, whose script failed without the fix.

**Cost.** A preemption waits until the job's `/tmp` is saved, which was not timed.

**The same mistake elsewhere.** A refused move killed such a job too. Its manifest waited 4 s for room while the job was frozen, and the job's file was sent and refused meanwhile.
Writes that are refused while their job is frozen to be saved, or within 5 s of that, are now sent again later. The test tries two moves first.
