# A refused `write` can kill a busy job

**Found by.** An independent test of quotas and full racks, by a model.

**How it showed.** One process of a job appended until it got `EDQUOT`, which it handled. Another kept overwriting a colleague's file. In 3 of 3 runs the job was killed, since "its last changes to files could not be saved".
Yet every write that had returned was saved. Four appenders on a full rack got the same.

**Cause.** From reading: `Losses::add_batches` blames a lost batch's writers even if it held only writes that still wait for their answer. The blame is lifted when such a write wakes and reports its error.
In between, any other thread's change finds an unheard loss, and fails the job.

**Still open.** No fix was attempted, for lack of time to test one. Blaming a job only for bytes that were accepted from it should do, provided that pid 1 still hears of refused output.

**Test.** `a_refused_write_kills_no_job_whose_other_processes_are_changing_files`, which is expected to fail.
