# The queue's fixes made `scancel` miss some jobs, and a step kill its job

**Found by** an independent attempt to break those fixes, by a model.

**How it showed.** `scancel -A` spared a child that had named that account. On a rack still at version 13, `scancel` of 10,000 tasks took 22 to 34 s, and up to 201 of them started. A step that outgrew its own, larger `--mem` ended its job. An empty `SLURM_OPEN_MODE` failed every `srun`.

**Cause.** The rule that [spares a job's parts](scancel-hit-other-jobs.md) was too wide. Before version 14, [the list of jobs](jobs-changed-one-by-one.md) went task by task. Any step with at least the job's memory counted as having the job's.

**Fix.** A child is spared only if it matches by chance. An older rack gets one request for a whole array. Only a step with exactly its job's memory ends the job. An empty `SLURM_` variable is unset.

**Test.** `a_script_outlives_a_step_that_outgrows_its_own_memory_and_a_child_that_is_cancelled_by_its_account`, which was not run before the fix. The older rack has only its reproduction, `scancel_during_an_upgrade_lets_tasks_start.py`.

**Cost.** None.
