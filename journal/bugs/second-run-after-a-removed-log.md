# A job whose log had been removed ran twice after `recover`

**Found by** reading the code, when logs became removable.

**How it showed.** A job ran and ended, and its log was removed, by `logs --remove` or by expiry. `recover` then went on from a manager's disk on which the job was still queued. It ran again, though it had `--no-requeue`.

**Cause.** [The log was the only proof](second-run-after-recover.md) that the attempt had started.

**Fix.** The attempt's record in the archive is proof too, so a compute node may now look one job up there. Expiry finds a log by its record, so that covers expiry.
`logs --remove` can come before the record does: for 30 s, or for as long as the rack is full. Such a log is renamed to a marker and emptied. No message and no stored type has changed.

| Considered | Why not |
|---|---|
| The record alone | It leaves those 30 s, which is just when a script that waits for its job removes the log |
| Make `logs --remove` wait for the record | A full rack can store no record, and removing logs is how it gets room |
| Always leave a marker | Removing logs would free no names. Expiry would still need the record |
| Keep the highest id whose log was removed | Every older job that is still queued would fail at an override |

**Tests.** `a_job_whose_log_was_removed_at_once_does_not_run_twice_when_an_override_loses_its_start`, and its sibling for a log that has expired.

**Cost.** Only a job from before an override pays at its start: one more lookup, and one query of the archive. A removal reads the segments that may have its jobs. A marker takes one of the rack's names until its log
would have expired. If the job's record never comes, the marker stays.

**What remains.** Proof ends with the record. An override from a disk that is older than `keep_records_days`, or than records that the managers had to drop, can still repeat a job.
