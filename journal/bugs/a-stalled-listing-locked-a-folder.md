# A stalled listing locked a folder

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job stopped its own agent, and listed `/rack` into a page that therefore never came. Every change to `/rack` on that node, and every lookup behind it, waited until the job was cancelled.

**Cause.** Linux keeps a folder locked while it copies names to the reader, and nothing ended a job whose faults stayed unanswered.

**First fix.** A job that sits in one fault of such a copy for 10 s, while its memory nodes are well, is killed once somebody waits for it (`bounds/stalls.rs`).
It could still stall for less again and again, keep a starting job waiting for 70 s, or go unseen for ever by sending the stalled thread a signal: that thread then spins in its fault and never sleeps.

**Second fix.** Threads are looked at every 0.25 s, starting jobs' too. Kernel stacks show whether a fault, asleep or spinning, is inside a listing or a write, and whether another user's thread waits in a call on a file.
While both hold, the job runs up a debt, and at about a second it is killed (`watch.rs`). Faults are excused while a memory node or a write-back is late, and under load control only the 10 s hold.

**Tests.** `a_job_that_stalls_in_a_listing_is_killed_soon_after_another_user_waits`, `many_short_stalls_count_as_a_long_one`, `a_stall_counts_though_a_signal_keeps_its_thread_awake`,
`a_job_that_is_still_starting_waits_no_longer_for_a_stalled_one`, `a_job_that_keeps_a_folder_locked_is_killed_once_another_waits_for_it`, `a_job_that_keeps_a_folder_locked_is_killed_in_the_end_whoever_waits`.

**Still open.** A job can be slow with a lock in ways that honest jobs are too. [Some of those](a-starved-write-locked-a-folder.md) now have a deadline of 10 s.
Linux does not say who holds a lock, so to go by the waiter alone would kill any job with a large write.
Having the supervisor make each listing would not do, since a write and an `unlink` lock the folder as well. A mount for each user would give each its own locks, but the file client knows only one kernel copy of a file.

**Cost.** A thread in each shim, with at most 1% of a CPU up to a few hundred threads. At first it [killed honest jobs](starved-job-taken-for-hostile.md) on a starved host.

**A hang of its test.** `a_job_that_keeps_a_listings_page_locked_is_killed_once_its_node_waits_for_it` once hung on an overloaded host. Its program kept the first fault that it could take, which need not be the listing's.
A job that holds no lock is never killed. The program now passes other faults on. That cause is from reading: the hang was not repeated.
