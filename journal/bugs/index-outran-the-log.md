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

**Not chosen.** Doing so at every loss. With `FULL`, the writer hears of it from `fsync` and leaves the index alone, so its database can go on.

**Test.** `nobody_uses_an_index_that_tells_of_lost_writes_to_its_log`, which failed before. It makes SQLite's calls, since with SQLite itself the loss is a race. The scripts of `another_users_lost_write_shuts_no_database` and `a_strangers_sync_hides_no_loss_in_a_databases_log` failed before the later changes. So did `only_the_writers_own_sync_clears_an_index_of_lost_writes_to_its_log`, which has no race. `no_commit_goes_behind_a_hole_in_a_databases_log` runs that race.

**Cost.** After such a loss, the database's users on that machine get errors or `SIGBUS` until all have closed it. An unreported loss in any other open file of that owner in that folder has the same effect. So has one that its writer is about to hear of, if another connection changes an exclusive lock first. Each exclusive lock on an index looks through the machine's open files.
