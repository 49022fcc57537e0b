# A job ran twice after `recover`

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job was queued in the managers' log that survived an override, and had run in the part that was lost. It ran again, though it had `--no-requeue`.

**Cause.** Only the managers knew that it had begun.

**Fix.** The storage nodes know too, since a batch job's log is now durable before its program starts. A job from before the override waits until every compute node of that time is fenced and has stopped its jobs.
If its attempt then has a log, it ends as `NODE_FAIL`, or is requeued if it asked for that.

**Test.** `a_job_does_not_run_twice_when_an_override_loses_its_start`.

**Cost.** Each batch job's start waits for one commit of the names group. The order to start a job, and the managers' snapshot, each have a new field. Such a job fails even if it had succeeded, since its exit status is lost.

**Not taken.** Failing every queued job at an override, which most often has lost nothing.
