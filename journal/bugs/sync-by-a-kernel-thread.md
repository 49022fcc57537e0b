# A resume undid a write that had been synced by AIO

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** After its checkpoint a job appended a record, and `IOCB_CMD_FSYNC` confirmed it. Its node was killed, the job resumed, and the record was gone.

**Cause.** One of the kernel's workers makes that `fsync`. Its thread belongs to no job, and a request without a job voided nothing.

**Fix.** A sync goes by the job of its handle. It also voids every checkpoint that guards the file, whoever asks. `Standby::precaution` now has all such rules in one place.

**Test.** `a_checkpoint_is_void_by_the_time_that_anybody_could_contradict_it` has the case, and fails on the last release.

**Cost.** Each write looks at all of the node's checkpoints, and not only at its own job's. That was not timed.
