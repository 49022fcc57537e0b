# A job that was being cancelled ran again after `recover`

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** While a manager was away, `scancel` returned for a job whose script took seconds over its `SIGTERM`. The other two managers were lost in that time. After `recover`, the job was requeued and ran from its start.

**Cause.** While a replica lags, [the archive stands in for it](recover-ignored-the-archive.md), but it got only ends, and this job had none yet.

**Fix.** While a replica lags, the leader stores a record of the stopping job before it answers. Readers of the archive set such records apart, and the record of the end supersedes them. In a new recovery epoch, the leader cancels each job that has only such a record.

| Considered | Why not |
|---|---|
| Answer only once the job has stopped | With one manager down, each `scancel` could take 10 s |
| Store an end at once | `sacct` would show an end for a job that still runs |

**Test.** `a_job_that_is_still_stopping_stays_cancelled_when_the_rack_goes_on_from_a_manager_that_was_away`, which failed without the fix.

**Cost.** While a manager is down, cancelling running batch jobs waits for one append, for at most 1.5 s. It needs version 14.
