# Shared memory differed from tmpfs

**Found by** two independent tests of shared memory, by models.

**How it showed.** In six ways.

| What happened | Cause | Now |
|---|---|---|
| `posix_fallocate` of twice the size of `/dev/shm` succeeded, and the job was killed later | Nothing was checked | Promised pages count as used, and too many give `ENOSPC` |
| A job that had removed a segment was killed for its next allocation | We listed segments every 200 ms | We also do at `IPC_RMID`, and at each detach and scan while one is marked |
| Locked shared pages were evicted | Only private memory was pinned | The object's pages are pinned too |
| A listing never ended if each file was replaced as it came | New names were listed last | The newest come first, as on tmpfs, and a replaced name keeps its place |
| A process with a write lease died of `SIGIO` | We open a file to write its pages back | The lease is refused, as if the file were open elsewhere |
| A move took back an open file's times | The kernel tells us of them only at a close | A checkpoint asks the kernel |

**Cause.** See the table.

**Fix.** See the table.

**Test.** `fallocate_promises_no_room_twice`, `a_removed_segment_is_charged_no_longer`, `shared_memory_stays_on_its_node_while_it_is_locked`, `a_listing_has_each_name_once_while_its_files_are_replaced`, `paging_sends_no_signal_for_a_lease` and `an_open_file_in_shared_memory_keeps_its_times_over_a_move`.

**Cost.** `IPC_RMID` stops in the supervisor.

**Later fixes,** for what an independent test of these, by a model, found. Each test failed before.

- A move or a resume forgot what `fallocate` had promised, so the room was promised again and the job killed. A checkpoint now has those pages, once the rack's version is 14 (`a_move_keeps_the_room_that_was_allocated_in_dev_shm`).
- A checkpoint took locked pages off the node, since it had the kernel drop every page to get the dirty ones. A file with locked pages is now synced instead (`a_checkpoint_leaves_locked_shared_memory_on_its_node`).
  After a move they still come back only as they are touched.
