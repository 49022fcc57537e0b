# Three flaws in steps

**Found by.** An independent test of Slurm's commands, by a model.

**How it showed.** `srun sleep 55` was killed for a user over a quota. `srun -n2 prog < input` hung with 200 KiB that only task 0 read. A script that worked until `$SLURM_JOB_END_TIME` did nothing, and succeeded.

**Cause.** `srun` counted steps by writing a byte to `/tmp`. It wrote input to each task's pipe in turn. Five variables were not set.

**Fix.** The count is the length of a file with no data. Each task has a queue of input. The variables are set.

**Test.** `srun_needs_no_quota`, `a_step_goes_on_when_only_one_task_reads_its_input` and `a_job_knows_when_its_time_is_up`, whose scripts failed before.

**Cost.** `srun` holds up to 4 MiB of input, and still waits beyond that, as Slurm's does beyond its buffers.
