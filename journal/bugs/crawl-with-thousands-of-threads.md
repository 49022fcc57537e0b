# Paging crawled with thousands of threads

**Found by.** Timing a program whose threads share out 256 MiB and rewrite it, with a cache of 80 MiB on three CPUs.

**How it showed.** 20 threads took 1.7 s, and 2,000 took 47.6 s.

**Cause.** `UFFDIO_WAKE` walks past every thread that waits on the userfaultfd. So each fault cost time in proportion to the threads, which made more of them wait.

**Fix.** While over 128 faults are unread, wake-ups are gathered for up to 60 ms, and one call covers all their addresses (`pager/src/crowd.rs`).
While room is short, the loops leave the other faults unread.

| Step, in single runs | Seconds for 2,000 threads | Thousands of wake-ups in bulk |
|---|---|---|
| Wake in bulk, after a pause of 0.5 ms or at most 20 ms | 7.9 to 10.9 | 287 |
| And leave faults unread while room is short | 5.2 | 130 |
| Only wait longer: 2 ms, or at most 60 | 4.0 | 200 |
| Both | 3.3 | 144 |

In the same build 20 threads take 0.9 s, so the crowd still pages at under a third of their rate. It fetches one page a fault where they fetch regions:
so much is filled between two faults of one thread that no stream is recognised.

Later, a stream in a crowd was allowed to start from older pages. On a busier machine, where 20 threads took 0.9 to 1.2 s:

| The two pages behind a miss may be as old as | Pages that a stream starts with | Seconds for 2,000 threads |
|---|---|---|
| An eighth of the cache, as before | 2 | 5.9, 5.2 |
| Half of it | 2 | 4.2 |
| All of it | 2 | 3.7 |
| All of it | 3, which was kept | 3.3 |
| All of it | 4 | 3.7 |

More would take serving a few hundred threads at a time. But each wake-up in bulk makes all the others fault again, so that needs wake-ups by ranges that leave them out.

**Tests.** `thousands_of_threads_that_wait_for_pages_are_woken_in_bulk` and `thousands_of_short_scans_that_take_turns_get_several_pages_a_miss`.

**Cost.** A reader that finds a long queue counts it, at most every 5 ms. In a crowd, a thread whose page is not ready may fault again for nothing, and a fault
may take 60 ms longer.
