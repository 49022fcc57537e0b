# A login program's lost stores went unheard

**Found by.** A review of the manual's limits, by a model.

**How it showed.** A program on a login machine filled a mapped file at a quota, or on a full rack, and exited with 0. Every machine then read the file's old bytes, with no error.

**Cause.** [`munmap` cannot fail](login-munmap-returned-early.md), and a login machine has no job to kill. Only that machine's file client knew of the loss.

**Fix.** The client marks the lost ranges in the inode, which needs no chunk, before it answers the write-backs. A layout lists them, so reads fail everywhere. They count as data for `SEEK_DATA`, or `cp` would copy them as holes.
A `write`, a punch or a truncation clears them. A mapping's commit does not, since it may repeat old bytes between its stores, and neither does compaction.

No limit refuses the mark. If the names or the owner's quota have no room for more ranges, or the file has 65,536, the nearest are joined, and the bytes between them cannot be read either.

**A flaw in that fix.** An independent test, by a model, ran LMDB with `MDB_WRITEMAP` on a login machine at a quota. Its commit failed cleanly, since `msync` reported the loss. But the free pages that it had filled stayed marked,
so every later writer got `SIGBUS`, on any machine and with no quota, and `cat` could not copy the database.
The client now remembers which handles could have backed a mapping at each loss. Once all of them have heard of it from `msync` or `fsync`, it takes the mark back. That splits no range, so it needs no room.

**Not chosen.**

| Way | Why not |
|---|---|
| Marking a job's losses too | The job hears of them or fails. A database that has heard goes back to its old pages, which must stay readable |
| Marking a store that has lost a race | The word has the winner's value, which was confirmed |
| Marking whole pages | Writing the lost record again would not clear the mark, and its neighbours would be lost with it |
| Clearing the mark when any one `msync` reports the loss | The kernel does not say whose stores it writes back, so another mapper's call could hide the loss |
| Marking a database's index | Its next user maps it in order to set it up anew, and would get `SIGBUS` |

**Later.** [Marks no longer refuse reads](marks-made-synced-bytes-unreadable.md), and the tests that showed `EIO` now look at `status`.

**Tests.** `stores_whose_loss_msync_has_reported_can_be_made_again_once_there_is_room` failed with the flaw.
`lost_stores_stay_marked_if_only_another_mapper_hears_of_them` checks the other side.

**Cost.** If a second program on the machine has the file open for reading and writing and never syncs it, the mark stays though the storer has heard. A job that has mapped a marked page gets `SIGBUS`, whichever of its bytes it uses.
If two login machines lose stores to the same bytes at once, one of them can take back both marks. A marked file is not delegated.
Nothing is marked before version 15, or if a snapshot shows the file and there is no room at all for names.
