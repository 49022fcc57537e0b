# Managers with old disks lost jobs, and `status` said nothing

**Found by.** A review of the documents, by a model.

**How it showed.** All managers were restored from a backup. The jobs that had been queued since were gone, and `status` showed a healthy rack. Only `sacct` admitted a gap.

**Cause.** The managers learnt of the loss from the storage nodes, but only skipped ids. And the storage nodes heard that an id had been given up to 50 ms after the submitter did.

**Fix.** The managers store the last job that they still had, and `status` names it for a week (`manager/src/state/loss.rs`). A batch job's submitter is answered after the storage nodes have been told that its id was given.

**Test.** `status_says_which_jobs_were_lost_when_all_managers_got_old_disks`.

**Cost.** One more commit of the metadata service for each batch submission. If the storage nodes fail just then, the answer waits for up to a second, and the job is accepted without that witness.

## What cannot be fixed

Take any rule for confirming a change, and the disks that it has written by the time it answers. Now stop every process, and put those disks back as they were just before the request.
Every byte in the rack is then what it would be had the request never come. A rack that was never asked must start without a complaint, so this one does too. Waiting for more disks only raises the number that must be replaced.

| Witness | What it gives |
|---|---|
| The third storage node | If it has the change, nothing is lost, since a census takes the newest log. Waiting for it would stop all writes when one node fails |
| The managers, for files | They record the log's position every 2 s. Waiting for them would stop running jobs when they fail |
| A client | It is a witness for as long as it runs. It has no disk |
| The storage nodes, for jobs | They show the loss, unless they were down. The queue must work without them |

The storage nodes could also keep each submission, and give it back. But without every later cancellation, hold and start, a restored job could run twice, or though it was cancelled. To have those too is to have more replicas of the managers' log.

`a_loss_of_files_that_no_manager_or_client_saw_is_reported` and `a_job_that_only_the_managers_knew_of_outlasts_old_disks_in_all_of_them` are expected to fail.
