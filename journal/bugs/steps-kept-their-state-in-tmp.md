# Steps kept their state in `/tmp`

**Found by.** An independent test of Slurm's commands, by a model.

**How it showed.** A script that emptied `/tmp` and `/var/tmp` numbered its steps from 0 again, so `srun -o %J.out` emptied an earlier step's file. `srun` also failed under `umask 222`, and with `EDQUOT` after a move if its user was over the quota on files.

**Cause.** `srun` made its count and a lock file for each CPU in the job's own temporary folders, with the job's umask and quota. An [earlier fix](nested-step-took-an-old-number.md) only added a second copy of the count.

**Fix.** The compute node makes one empty file beside those folders as the job starts, and mounts it where it cannot be removed. Its length is the count, and locks on its bytes claim CPUs (`srun/ledger.rs`). Checkpoints and moves keep it with `/tmp`. A job that began before the upgrade to protocol 14 goes on counting in `/tmp`.

**Test.** `emptying_tmp_makes_no_step_take_an_earlier_number`, which now empties every temporary folder, `a_step_starts_under_a_umask_that_forbids_writing` and `a_moved_job_over_its_quota_starts_a_step`. Their scripts failed before.

**Cost.** One more inode and one more mount for each job (not timed).

**An independent test of the fix, by a model,** found two regressions. A child job knew its head from a variable, so a task that was given the script's environment began at step 0 again. A lock in the file now says that.
And the file was private to the job's user, so `srun` failed once root's job had dropped its rights. CI's audit found a third: a new `srun` failed on a node of the last release, which has no such path.
