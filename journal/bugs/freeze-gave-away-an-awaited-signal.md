# A checkpoint gave an awaited signal to another thread

**Found by** a review of pauses, after which the manual listed it. An independent test of checkpoints, by a model, showed it.

**How it showed.** Twenty processes each awaited `SIGALRM` beside a thread that did not block it. Under checkpoints about half of them died of it.

**Cause.** `sigwait` unblocks its signals only while it waits, and a pause ends the wait. Whichever thread went on first took the signal.

**Fix.** When a freeze ends, such waiters go on first, and the other threads only once those are asleep again. A waiter that gets no CPU for 2 s is no longer waited for. The short pauses for other reasons are as they were.

**Test.** `a_signal_that_comes_in_a_freeze_goes_to_the_thread_that_awaits_it`.

**Cost.** The end of a freeze reads each thread's registers once more.
