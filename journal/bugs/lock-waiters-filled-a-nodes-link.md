# Waiters for a lock filled their node's link

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job had 7,000 threads wait in `flock`. Another user's `fsync` on that node then took up to 2.6 s, and on another node 1 s, where it had taken 7 ms.
With a larger `kernel.pid_max` nothing bounded that.

**Cause.** Each waiter keeps a long poll open at the names group, and tries its lock again every second. A link carries 4,096 calls, so all others of the node queued behind those,
its heartbeats and the return of its leases too. And each try is a log entry, which wakes every poll.

**Fix.** One user's jobs on a node have at most 512 such polls, and further waiters take turns (`file-client/src/files/locks.rs`). So do the waits for the file client's own locks.

**Test.** `thousands_of_waiters_for_a_lock_ask_the_storage_nodes_only_hundreds_of_times_a_second`.

**Cost.** A user with more waiters on a node may get a free lock a second later for each 512, and a deadlock among them may go unreported.
