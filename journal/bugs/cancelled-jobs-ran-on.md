# Jobs that were cancelled started, or completed

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** After `scancel --me`, a script on two nodes was `COMPLETED`: its step had been cancelled, and it had gone on to its end.
`scancel A B` started B if that had `afterany:A`. And a job that ended just after `scancel` had returned was `COMPLETED`, so that its `afterok` dependents ran.

**Causes.** Several jobs are cancelled by one request each. `scancel` took a selection from the latest, which puts steps before their jobs, and listed ids as they came.
The managers took a node's word for how a job had ended, though the node had yet to hear of the cancel.

**Fix.** Queued jobs go first, from the latest, and the rest from the earliest. A batch job that was cancelled before its end was reported is `CANCELLED`, as under Slurm.

**Tests.** `a_script_that_is_cancelled_along_with_its_steps_does_not_go_on_without_them`, `no_job_starts_because_one_that_is_cancelled_with_it_has_ended`,
`a_batch_job_that_ends_before_its_node_hears_of_a_cancel_is_cancelled_all_the_same`.

**Cost.** `cancel` with several ids looks each up first.
