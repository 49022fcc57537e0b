# A database's index told of writes that its log had lost

**Found by.** An independent test of [an attempt to keep indexes in memory](full-rack-killed-sqlite.md), by a model.

**How it showed.** One job kept a WAL database open. Another, with `synchronous = NORMAL`, met a quota that had just been set, and lost a write to the log. Later jobs committed rows with `FULL`, and those were gone once the first job had closed the database.

**Cause.** Such a writer puts its transaction into the index without waiting for the log. Later commits then went behind a hole in the log, where recovery does not look.
Without that attempt, the index's stores were mostly lost too, which shut everybody out. But they are small, and can find room where the log's write found none.

**Fix.** When an exclusive lock on an index is given up or taken, we look for lost writes that no `write` or `fsync` has reported, among its users' open files in the same folder. If there are any, the index counts as having lost stores.
Its pages are dropped, and its first page is erased, so that another node rebuilds it.

An independent test of that fix found two faults in it. Another user's loss in the same folder shut a healthy database, so only files with the index's owner now count.
And a stranger's `fsync` could report the loss first and so hide it, so a report through a descriptor that only reads no longer counts.

A reading of that change, by a model, suggested that another writable descriptor could still hide the loss, and SQLite alone shows it: a second connection's checkpoint syncs the log while the writer has the lock.
With `CHECKPOINT=1` in `strangers_sync_hides_the_loss_in_a_log.py`, four synced commits then vanished in one of eight turns. Now we remember which handles' writes were lost, and the loss counts until each of those has heard of it itself. A closed one never does.

**A short count passed for hearing.** `only_the_writers_own_sync_clears_an_index_of_lost_writes_to_its_log` failed once at a load of 200: its last writer's index stayed in use. We first suspected a late `RELEASE`, wrongly.
The kernel splits a `write` into requests, and turns the error of any but the first into a short count. We took every error that we gave a request for heard. The test's 900,000 bytes come from untouched pages,
and such a call waited 440 times, against twice for touched ones. So four of them can outlast the 4.5 s until the first refusal, which then meets the last writer midway. That run's count was not recorded,
but a call longer than the write buffers gives the same failure every time. It also let a job that ignored the count complete without its data. SQLite writes again after a short count, and so did hear.

Now, when accepted bytes are lost, the refused request's offset is compared with where its thread's call began. Only the first request's error counts as heard. A program that takes a short count for a full disk, and neither writes nor syncs that file again, now fails too.
`sendfile`, `splice`, `copy_file_range` and `io_submit` had the same hole, and are now looked into too (`the_short_count_of_a_copy_or_an_asynchronous_write_tells_a_job_nothing_of_a_loss`, which has no `splice`, since a pipe holds too little to outlast a refusal).
Where the call cannot be seen, as with io_uring, a request that continues its thread's last one counts as not the first.
With `O_SYNC` a short count is true of the call's own bytes, but its sync also reports what other descriptors have lost. So a direct write's sync follows the same rule, and a sync inside a copy counts as heard [only after its first part](copy-into-a-synchronous-file.md). Those two were found by reading, and have no test:
the other descriptor's loss would have to come between two requests of the call.
`a_short_count_clears_no_index_of_lost_writes_to_its_log` and `a_short_count_tells_a_job_nothing_of_a_loss_but_the_next_writes_error_does` failed before.

**Not chosen.** Condemning the index at every loss. With `FULL`, the writer hears of it from `fsync` and leaves the index alone, so its database can go on.

**Test.** `nobody_uses_an_index_that_tells_of_lost_writes_to_its_log`, which failed before. It makes SQLite's calls, since with SQLite itself the loss is a race. The scripts of `another_users_lost_write_shuts_no_database` and `a_strangers_sync_hides_no_loss_in_a_databases_log` failed before the later changes. So did `only_the_writers_own_sync_clears_an_index_of_lost_writes_to_its_log`, which has no race. `no_commit_goes_behind_a_hole_in_a_databases_log` runs that race.

**Cost.** After such a loss, the database's users on that machine get errors or `SIGBUS` until all have closed it. An unreported loss in any other open file of that owner in that folder has the same effect. So has one that its writer is about to hear of, if another connection changes an exclusive lock first. Each exclusive lock on an index looks through the machine's open files.
