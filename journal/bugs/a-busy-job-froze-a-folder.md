# A busy job froze a folder

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job called `stat` on another user's private folder, and then read `/dev/urandom` for ever. The owner could make no file there, from any node, until it ended.

**Cause.** The kernel was lent the folder's name, and the lease was kept until the thread that had asked was seen to sleep or to run in user mode.

**Fix.** The kernel is lent no shared name any more, so nothing that a job's threads do keeps a lease. A holder that keeps one all the same [has a deadline](recalls-without-a-deadline.md).
Having a thread of ours take the name instead ended this wait too, but could deadlock with an `unlink`.

**Test.** `a_job_that_has_looked_at_a_folder_and_stays_in_the_kernel_holds_up_no_change_to_it`.

**Cost.** Every step of a path is a request to the monitor.
