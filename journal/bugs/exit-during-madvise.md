# A robust mutex stayed locked if its owner exited during another thread's `madvise`

**Found by.** A reading of the code, by a model. A test then showed it at once.

**How it showed.** A thread exited while it held an evicted robust mutex, and another thread was advising on that page. The mutex never reported its owner's death.

**Cause.** The kernel does not wait for the pager at a thread's exit, so the supervisor fetches the words first. It cannot do that in memory that a layout call is holding, and it let the thread go without them.

**Fix.** A thread that calls `exit` waits at its last stop until that call has ended.

**Test.** `an_evicted_robust_mutex_reports_an_owner_that_exits_while_another_thread_advises_on_its_page`.

**Cost.** Such an exit takes as much longer as that one call.

**Still open.** A kill can make us [miss the last stop altogether](exit-stop-missed.md). If the thread was then unmapping or moving one of its own robust mutexes, its others are not fetched.
Linux leaves those locked too once the call has run, since its walk of the list ends at the first entry that it cannot read (`exit_robust_list` in `kernel/futex/core.c`). Natively, a thread locked two mutexes,
unmapped the second and exited, and the first then gave `EBUSY`. So we differ only if the kill comes in the microseconds before the call, and the others have been evicted since the thread's last stop.
No test can show that in every run.
