# `recover` lost the ends of jobs, and ran completed and cancelled jobs again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Jobs ended while one manager was away, and the rack then went on from that manager's disk. Completed jobs ran again or became `NODE_FAIL`, and their `afternotok` jobs ran. Cancelled jobs ran. A job that had ended in the last 30 s had no record, and `logs` refused its log. A job whose record had expired ran again.

**Cause.** The managers went by their own log alone. A compute node asked the archive, but only whether the very attempt that it was to start had started before.

**Fix.** There are four parts.

1. In a new recovery epoch no job starts, and none is failed for its node, until the leader has read the archive and adopted the ends that it has (`state/settling.rs`).
2. While a replica lags, the archive stands in for it: a batch job's end is stored there before anybody is told of it.
3. A job that is older than the oldest kept record is held, and says why. Failing it would have run its `afternotok` jobs.
4. `logs` finds a log that has no record by its name and owner.

| Considered | Why not |
|---|---|
| Always store the record before telling | Every `wait` would cost a new file on the storage nodes |
| The compute node notes the end beside the log | It misses cancelled jobs that never started, and costs a commit for each job |

**Test.** `jobs_that_end_while_a_manager_is_away_keep_their_ends_when_the_rack_goes_on_from_its_disk` and the last line of `job_ids_and_epochs_do_not_begin_again_when_all_managers_disks_are_emptied`, which both failed before. The manager's `tests/recovery.rs` checks the new rules, and cannot run on the old code.

**Cost.** While a manager is down, the news of a batch job's end waits for an append. That was not measured. If the storage nodes take over 1.5 s, the end is told with its two copies.

**What remains.** If all managers were up, and then all get old disks, the ends of the last 30 s are in no archive. Such a job counts as lost with its node.
