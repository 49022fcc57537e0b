# Paging crawled with thousands of threads

**Found by.** Timing a program whose threads share out 256 MiB and rewrite it, with a cache of 80 MiB on three CPUs.

**How it showed.** 20 threads took 1.7 s, and 2,000 took 47.6 s.

**Cause.** `UFFDIO_WAKE` walks past every thread that waits on the userfaultfd. So each fault cost time in proportion to the threads, which made more of them wait.

**Fix.** While over 128 faults are unread, wake-ups are gathered for up to 20 ms, and one call covers all their addresses (`pager/src/crowd.rs`).
The 2,000 threads take 10.9 s.

**Test.** `thousands_of_threads_that_wait_for_pages_are_woken_in_bulk`.

**Cost.** A reader that finds a long queue counts it, at most every 5 ms. In a crowd, a thread whose page is not ready may fault again for nothing.
