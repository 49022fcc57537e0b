# Documented dependencies and requeues were refused

**Found by.** An independent test of the queue, by a model.

**How it showed.** `aftercorr:A:B`, `aftercorr` or `singleton` joined by `?`, and `after:A+1` were refused. So was `scontrol requeue` of an array's failed task, and the array's dependent was then cancelled.

**Cause.** A task could follow one partner, `?` covered only plain conditions, and nothing could undo a task's end.

**Fix.** A task follows a list of partners, `?` covers every kind, and a delay is a date that the leader ends. An ended task goes back to the queue if it is named by its index while its array still has its script. An array's id alone runs nothing again, since the last task of an array has that id, and may only mean itself.

**Test.** `every_documented_dependency_is_accepted` and `an_arrays_failed_task_can_be_requeued`, whose scripts failed before. `whatever_jobs_depend_on_none_is_left_waiting_for_ever` now draws the new forms too.

**Cost.** New fields and two commands, from version 14. A job whose whole submission has ended still cannot be requeued: keeping scripts and environments would shrink the history by as much.

**An independent test of the fix, by a model,** found that `requeuehold` took over a hold of root's, that a revoked user's job could requeue a cancelled task, and that `wait` missed a task that was requeued after its end. Each is fixed, and its script is a test.
It also found that a leader of the last release ignored the new fields, so `sbatch` now checks the rack's version itself. That script, `upgrade_drops_part_of_a_dependency.py`, needs the old release, and CI does not run it.
