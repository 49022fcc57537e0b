# `recover` turned the success of a task that was run again into a failure

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An array's task failed, a manager stopped, and `scontrol requeue` ran the task again with success. After `recover` from that manager's disk, `wait` said that the array had failed, and a job with `afterok` on it was cancelled.

**Cause.** The leader [adopted the archive's ends](recover-ignored-the-archive.md) only for jobs that had not ended in its own log.

**Fix.** It first requeues each ended task for which the archive has a later attempt, or the news of a requeue. That takes an ordinary command, so the rules of the log are unchanged.

**Test.** `a_task_that_was_run_again_while_a_manager_was_away_keeps_its_latest_end`, which failed without the fix.

**Cost.** One entry in the log for each such task. The hold of a `requeuehold` is lost with the log, as other holds are.
