# A stalled listing locked a folder

**How it showed.** A job stopped its own agent, and listed `/rack` into a page that therefore never came. Every change to `/rack` on that node, and every lookup behind it, waited until the job was cancelled.

**Cause.** Linux keeps a folder locked while it copies names to the reader, and nothing ended a job whose faults stayed unanswered.

**Fix.** A job that sits in one fault of such a copy for 10 s, while its memory nodes are well, is killed once somebody waits for it (`bounds/stalls.rs`).

**Tests.** `a_job_that_keeps_a_folder_locked_is_killed_once_another_waits_for_it`, `a_job_that_keeps_a_folder_locked_is_killed_in_the_end_whoever_waits`.

**Still open.** The others wait for those 10 s, and a job that answers its faults a little sooner can do it again and again:
`a_job_that_stalls_in_a_listing_delays_nobody_who_changes_that_folder` is expected to fail. A shorter limit would kill honest jobs that page on a busy node. Touching the buffer
first would not help, as the job can drop it again. A mount for each job would give each its own locks, but jobs on one node would then no longer share pages.

**Cost.** None.
