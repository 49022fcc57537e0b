# Five flaws that tests of other fixes found

**Found by.** Two independent tests of recent fixes, by models, and CI.

**How it showed.** Two mappers that extended one file by `FALLOC_FL_ZERO_RANGE` hung for good. `mremap` gave `EFAULT` after a part of its buffer was mapped anew. A job with a `SIGEV_THREAD` timer could not be rebuilt. `suspend` on a full rack killed its job. On a busy host, a job of 200 small processes was refused its checkpoint.

**Cause.** The zeroing waits for the other mapper while the kernel holds the inode's lock. Only large mappings got `MAP_NORESERVE`, so neighbours did not merge. The timer's thread had its id in the node's namespace. The suspension was refused only for a quota. Paging every process had 10 s, though it now fails the checkpoint.

**Fix.** Such a zeroing gives `EOPNOTSUPP` while another machine may have the file mapped. Lending the inode's lock and giving way were both tried, and still hung, so the cause is not fully known. Small and fixed mappings get the flag too. The id is translated, and the paging has the 30 s of a description. The suspension is not fixed: refusing it for `ENOSPC` too still left the job dead.

**Test.** `a_buffer_can_grow_after_a_part_of_it_was_mapped_anew`, `a_job_whose_timer_signals_one_thread_is_moved_and_resumed` and `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes`. The deadlock and the suspension have only their reproductions.

**Cost.** None.
