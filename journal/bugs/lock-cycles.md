# Cycles of locks waited for ever

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** Two processes that each asked for the other's `fcntl` lock hung, where Linux gives `EDEADLK`. Two that held a shared `flock` and both asked for an exclusive one hung too.

**Cause.** Nobody knew who waited for whom. And a `flock` was kept while its conversion waited, where Linux gives it up first.

**Fix.** Waiters ask the names group's leader again every second. It keeps those waits in memory, and fails the one that closed a cycle (`storage/src/leader/deadlocks.rs`).
A wait counts only if it was renewed after the newest one began, so one that a signal has ended fails nobody. A `flock` is given up before its conversion waits.

**Tests.** `a_cycle_of_record_locks_fails_one_waiter_and_a_chain_fails_none`, `two_readers_that_both_ask_for_an_exclusive_flock_both_get_it`

**Cost.** One more field in a message. The error comes after a second. FUSE does not tell open file description locks from others, so a cycle of those fails too.
