# `scancel` and `scontrol` changed jobs one by one, and others started meanwhile

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** `scancel -t PENDING` let 3 of 1,000 jobs start once the job in front had gone. Inside a job that it matched, `scancel --name` died before it had reached 10 of 11 others. A hold of a range stopped at a task that had just ended, and a refused update had changed 2 of 3 tasks. In an array's last task, `scontrol` took the array's id for that task alone.

**Cause.** Each job took a request of its own, with a scheduling pass after each. The last was a special case that the manual did not have.

**Fix.** One request cancels or updates a list of jobs in one entry of the log, and the leader checks the state filter. Where jobs still go one by one, the caller's own is the last. The special case is gone.

**Test.** `jobs_that_wait_behind_one_that_is_cancelled_with_them_never_start` and `an_arrays_id_names_all_its_tasks_in_its_last_task_too`, which failed before, and the manager's `tests/requests.rs`.

**Cost.** Over 100,000 jobs still take several requests. As under Slurm, `scontrol requeue $SLURM_JOB_ID` in an array's last task now requeues all its running tasks.
