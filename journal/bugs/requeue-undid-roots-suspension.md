# An owner's requeue ran a job that root had suspended

**Found by.** An independent test of the queue, by a model.

**How it showed.** The owner could not resume the job, but `scontrol requeue` started it again.

**Cause.** Only a resume looked at who had suspended the job.

**Fix.** The leader refuses the requeue too. The owner can still cancel the job.

**Test.** `only_root_requeues_a_job_that_root_has_suspended`, which failed before.

**Cost.** None.

## Leads that were no bugs

| Lead | Finding |
|---|---|
| `--signal` does not come again after the time limit is extended | Nor under Slurm, whose `job_mgr.c` clears `WARN_SENT` only at a requeue |
| `srun "$0"` fails on a job's other nodes | It says that the file is missing. Slurm too keeps the script's copy in the first node's spool folder |
| A repeated `credentials --copy` | It keeps the original's id until the copy has run, and `own_disks.rs` tests that |
