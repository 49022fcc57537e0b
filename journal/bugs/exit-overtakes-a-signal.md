# A later exit overtook a fatal signal

**How it showed.** One thread made the kernel send its process `SIGIO`, and then called `_exit(0)`. Linux always gives the signal's status. One run of all tests had a round with 0,
and [the first fix](threads-outrun-a-signal.md) left the cause unknown. Another 1,500 rounds beside a build did not show it again, so we looked for each way in which an `exit_group` could be let go too soon.

**Causes.** There were three. We cannot say which of the first two that one round met.

| The signal was | Why the exit went ahead | How we know |
|---|---|---|
| Taken, and passed on by us | We took a thread for harmless if `/proc/PID/syscall` showed it asleep outside a write. But that file also shows the old call of a thread that is still being woken | A small tracer read it just after resuming a thread with a fatal signal: 35 of 3,000 looked asleep |
| Pending, for a thread that could not stop, as in `vfork` or a page fault | The exit waited only for a taker that had stopped | A test with `vfork` failed 5 times of 5 |
| Pending for one other thread alone | We read only the exiting thread's pending signals | From reading. The same test has such rounds |

**Fix.** A call that ends other threads waits for any that we have given a fatal signal, by our own record and not by `/proc` (`tracer/kills.rs`). Before `exit_group` or `execve` goes ahead, we
look at every thread's pending signals. If one is fatal and not blocked, the caller is sent that signal, and dies of it in place of its call (`tracer/late_exits.rs`).

**Not chosen.** Waiting for the thread that the signal is meant for. In `vfork` that can take for ever, and Linux ends the process at once.

**Tests.** `a_fatal_signal_from_the_kernel_comes_before_a_later_exit`, `a_fatal_signal_for_a_thread_that_cannot_take_it_yet_comes_before_a_later_exit`.

**Cost.** One read of `/proc/PID/status` for each thread, when a process with threads exits.
