# A job in an `srun` step got no checkpoint

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A script that ran `srun program` was refused every checkpoint, and began again when its node died.

**Cause.** `srun` ties each task to itself by a pair of sockets that send `SIGKILL` when they close. The supervisor refused any socket with `O_ASYNC` or an owner. `srun` also waited for its tasks by pidfds, which cannot be saved.

**Fix.** The manifest has the process group that such a socket kills. A rebuilt job's sockets are armed last, once its groups exist and no spare copy of a socket is open. `srun` waits for `SIGCHLD`.

**Test.** `a_job_moves_and_resumes_within_a_step_whose_tasks_still_die_with_their_srun`, `a_job_in_a_step_gets_its_checkpoints`. Both fail without the fix.

**Cost.** The new field needs version 14. A step of several tasks is still refused until its input has ended, since a descriptor is in flight until then. A batch job's input ends at once unless it has `-i`.

**What a later test found.** `srun` then hung if its caller had blocked `SIGCHLD`. It now also looks once a second: `a_step_ends_although_its_caller_has_blocked_sigchld`.
