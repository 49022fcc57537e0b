# `sigwait` got signals that Linux drops, and missed others

**Found by.** An independent test of signals, by a model, and a review of the tests.

**How it showed.** Both cases take a second thread that does not block the signal.

1. A signal thread got `SIGCHLD` for a worker's children, though Linux drops it. Our test allowed 14 such signals in 20.
2. A thread that polled for its children with `sigtimedwait`, 1 ms at a time, missed 9 to 24 ends in 150. On Linux it missed 0 to 2.

**Cause.** One for each:

1. The kernel queues even an ignored signal for a tracee. We paused the waiter just before it was sent, and a wait that is interrupted takes whatever is queued by then.
2. Between two waits the signal is the other thread's to drop. Our two stops made that moment a tenth of the time.

**Fix.** In `tracer/signal_waits.rs`:

1. A child is reaped only once the waiters have left their calls, if Linux would drop its signal. A wait that begins while such a signal is pending throws it away, and goes on. That also covers `kill` and thaws.
2. The other thread puts back a signal that has no handler if a thread has left a wait for it and sleeps in no other call. It waits 0.2 s for that thread, and only once for each wait.

**Test.** `a_signal_thread_gets_no_sigchld_that_linux_drops`, and the three promises in `signal_waits.c`, which also run under freezes and moves.

**Cost.** In a process with threads, each `sigwait` reads one more file in `/proc`. A thread that has left its last wait and computes can delay one such signal by 0.2 s and a scan.

**What remains.** A `signalfd` can still show such a signal to one thread before another has dropped it, since reads do not stop in the supervisor.
If a waiter's own child ends at the same moment as another thread's, it can get both signals, since losing its own would be worse.

## On a crowded host

`a_signal_that_the_first_thread_ignores_reaches_no_thread_that_polls_for_it` failed in 4 runs of 12 on a very crowded host.

**Cause.** A `kill` waits until its target's threads have paused. After 1 ms it also accepted any thread that was stopped, since all that it asked was that none be in a write.
A poller that was stopped at the entry to its wait passed that test. We then let it into the wait, while the signal was not yet pending, and the sender got its CPU first.

**Finding it.** Up to 40 busy programs on the job's CPUs gave no failure in 48 runs, and nor did low priorities. What it takes is a supervisor that leaves a stop unhandled for 1 ms. With 32 pollers it always has a queue, and 2 to 4 of 100 signals got through in each of three runs, all of them by `kill`.

**Fix.** A thread in `sigwait`, or at its entry, must really have paused (`may_take_before_pausing`). A signal from outside the job did not wait for the threads at all, and now waits for those too.

**Test.** `a_signal_that_the_first_thread_ignores_reaches_none_of_many_threads_that_poll_for_it`.

## The last six promises are back under freezes and moves

They had run only undisturbed. All six hold under moves. At fifty freezes a second, four failed again, none with a wrong answer.
Two wait for the eviction of a page that each thaw uses: the kernel reads a futex word when it restarts a wait, and we [must fetch robust mutexes](exit-stop-missed.md) at each resume. Two ran out of time.
So for these six, the gap between freezes grows with the job's age.
