# A killed sharer left its space unpaged

**Found by.** CI, before the flaw was released.

**How it showed.** After a `vfork` child was killed as its space was being adopted, its parent's pages were never evicted.

**Cause.** The fix that spares processes which cannot have an agent took every failure for such a ban, even the thread's death.

**Fix.** The ban is recorded only once the thread has been seen to live on.

**Test.** `a_process_is_paged_however_many_sharers_of_its_memory_were_killed_in_that`, which failed.

**Cost.** None.
