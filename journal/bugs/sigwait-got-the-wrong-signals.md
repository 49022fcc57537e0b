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

## The last six promises are back under freezes and moves

They had run only undisturbed. All six hold under moves. At fifty freezes a second, four failed again, none with a wrong answer.
Two wait for the eviction of a page that each thaw uses: the kernel reads a futex word when it restarts a wait, and we [must fetch robust mutexes](exit-stop-missed.md) at each resume. Two ran out of time.
So for these six, the gap between freezes grows with the job's age.
