# A job id that only the managers knew of was given again

**How it was known.** A test that was expected to fail, left by [the last fix](old-managers-reuse-ids.md).

**How it showed.** A job was queued while the storage nodes were down, and all managers then got old disks. The next job got the same id.

**Cause.** The storage nodes heard of an id only after it had been given: within 50 ms if they were up, and otherwise not at all.

**Fix.** The leader announces the id to the names group first, and admits the job only with an id that is covered (`manager/src/service/submit.rs`, `manager/src/leader/job_ids.rs`). A new leader skips all that were announced before its term.
An announced id may never be given, so it is kept apart from the highest given one, which is proof of a lost log.

If the names group does not answer, the job gets the clock's microseconds. Ids then stay long, so that happens only once the managers count most storage nodes as down, or after 4 s, and not for an election.
An era adds 10^9 to the last id, which can put it ahead of the clock. The clock then protects nothing, and the job is refused.

| Option | Why not |
|---|---|
| Announce a thousand ids ahead | It costs no wait, but old disks look like current ones, so ids would jump at every election |
| Announce after the commit, and hold the answer back | The job would already show its id, and could not get another if the storage nodes stayed silent |
| Announce once for each entry, in the task that writes the log | Fences and repairs would wait for the storage nodes' elections |
| Always use the clock | Every id would have 16 digits |

**Tests.** `an_id_that_the_storage_nodes_never_heard_of_is_not_given_again_by_managers_with_old_disks`, `ids_stay_consecutive_beside_each_other_and_when_one_storage_node_after_another_crashes`,
`a_job_gets_an_id_that_was_announced_by_its_own_leader_or_else_the_clocks_or_none`.

**Cost.** One commit of the names group for each submission. If the last submission before an election was refused, its ids are skipped.
In three alternating runs of 300, with a whole rack on four CPUs, `submit` took 10.1, 12.2 and 9.8 ms, against 8.2, 9.8 and 9.1 ms. Sixteen at once made 356, 267 and 325 a second, against 396, 295 and 306.
The later build also had the new encoding and the manager's new leader, so not all of that need be this change's.
