# A starved write locked a folder

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One thread wrote to the job's own file at the lowest priority, others spun, and one renamed that file. Another user's `mkdir` in the folder waited until the job was cancelled. Anybody can do that to `/rack` itself.

**Cause.** `rename`, `unlink` and `link` keep the folder locked while they wait for the file's lock. The [earlier rule](a-stalled-listing-locked-a-folder.md) saw only page faults of paged memory.

**Fix.** Kernel stacks show a thread that has kept a folder locked since the last look (`bounds/folder_locks.rs`). It counts if that thread waits for a CPU or a page,
or waits for a file while one of its user's threads is slow in a file in that way. After 10 s of this while another user's job waits, the job is killed.
Time does not count while any write on the node waits for the rack, a memory node is late, or the machine starves the job.

**Not taken.** Raising the holder's priority, as priority inheritance would: its siblings can lower it again, and it would keep ours when its call ends. Cutting the write short: the next is queued already.
A deadline of 3 s: an honest job may rename a log during a large write.

**Still open.** Waiting for the very file that a job writes has no deadline, since we cannot tell a hostile writer from a slow one beside an unrelated waiter. A job can also pass its slowness off as the rack's.

**Test.** `a_job_that_keeps_a_folder_locked_by_starving_its_own_writes_is_killed_in_the_end`. `a_job_that_starves_its_own_write_delays_nobody_who_changes_that_folder` asks for 3 s, and is still expected to fail.

**Cost.** Each look reads about twice as many files in `/proc`, within the same share of a CPU. A job that really keeps a folder from another user for 10 s is killed, however innocently.
