# An array's limit and `after` went by jobs that did not run

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** Requeued tasks ran four at a time under a limit of 1. One postponed task kept the rest of a `%1` array waiting. An `after` job completed though its job had only been given to a dead node.

**Cause.** A task that was let out of its array kept that place whatever happened to it. A job counted as started when it was given a node.

**Fix.** After a requeue, a hold or a new start time, the array's places are given anew, to held and postponed tasks last. Dependents are told when a job begins.

**Test.** `requeued_tasks_keep_to_their_arrays_lowered_limit`, `a_held_or_postponed_task_leaves_its_place_in_the_array_to_the_next` and `a_job_has_started_for_its_dependents_only_once_it_has_begun`. They were not run on the old code.

**Cost.** If `scontrol` has postponed all tasks of an array with a limit, each end sorts those that are left.
