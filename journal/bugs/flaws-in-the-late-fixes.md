# Five flaws that tests of other fixes found

**Found by.** Two independent tests of recent fixes, by models, and CI.

**How it showed.** Two mappers that extended one file by `FALLOC_FL_ZERO_RANGE` hung for good. `mremap` gave `EFAULT` after a part of its buffer was mapped anew. A job with a `SIGEV_THREAD` timer could not be rebuilt. `suspend` on a full rack killed its job. On a busy host, a job of 200 small processes was refused its checkpoint.

**Cause.** The zeroing waited for the other mapper without giving way, as a change of size must. Only large mappings got `MAP_NORESERVE`, so neighbours did not merge. The timer's thread had its id in the node's namespace. The suspension was refused only for a quota. Paging every process had 10 s, though it now fails the checkpoint.

**Fix.** The zeroing gives way. Lending the inode's lock was tried first, and still hung. Small and fixed mappings get the flag too. The id is translated, `ENOSPC` refuses too, and the paging has the 30 s of a description.

**Test.** `a_buffer_can_grow_after_a_part_of_it_was_mapped_anew`, `a_job_whose_timer_signals_one_thread_is_moved_and_resumed` and `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes`. The deadlock and the suspension have only their reproductions.

**Cost.** None.

**Unfinished work.** [A patch](../suspended-jobs-only-copy.patch) gives up a suspended job only on proof of a loss, and bounds the freezes beside a silent machine. It does not compile as it stands, and is only partly tested.
