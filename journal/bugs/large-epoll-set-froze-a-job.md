# A checkpoint froze a job with a large epoll set for minutes

**Found by.** An independent test with CPython's own tests under moves and checkpoints, by a model.

**How it showed.** With 16,000 entries in one set, `checkpoint` failed for taking too long, and the job was still frozen two minutes later.

**Cause.** Each entry's file is found by a binary search with `kcmp`, and the kernel walks the set for each comparison. The timeout ends only the caller's wait.

**Fix.** A set of over 4,096 entries is refused before any search.

**Test.** `a_large_epoll_set_freezes_no_job_for_long`, which failed before.

**Cost.** Such a job gets no checkpoint or move, and is suspended in place. A set just under the bound still pauses its job for seconds, and several such sets add up.
