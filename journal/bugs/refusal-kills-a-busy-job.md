# A refused `write` killed a busy job

**Found by.** An independent test of quotas and full racks, by a model.

**How it showed.** One process of a job appended until it got `EDQUOT`, which it handled. Another kept overwriting a colleague's file. In 3 of 3 runs the job was killed, since "its last changes to files could not be saved".
Yet every write that had returned was saved. Four appenders on a full rack got the same.

**Cause.** `Losses::add_batches` blamed a lost batch's writers even if it held only writes that still waited for their answer. The blame was lifted when such a write woke and reported its error.
In between, any other thread's change found an unheard loss, and failed the job. An `fsync` of accepted bytes, as in `/tmp`, had the same gap.

**Fix.** A job is blamed only for bytes that were accepted from it. And while one of its calls waits for the file's commits, and so is about to report the loss, the blame is put off until that call ends.
The other threads then do only what they could have done a moment later. A job's pid 1 still hears of refused output, since that is counted apart.

**Not chosen.** Lifting an earlier blame when an `fsync` begins. That call need not be one that reports the loss, and changes that build on the lost bytes would pass meanwhile.

**Tests.** `a_refused_write_kills_no_job_whose_other_processes_are_changing_files` and `a_refused_sync_kills_no_job_whose_other_processes_are_changing_files`. Both failed before.

**Cost.** Two more turns of the inode's lock in each `fsync`.
