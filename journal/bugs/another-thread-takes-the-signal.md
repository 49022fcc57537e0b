# An ignored signal cut a call short if another thread took it

**How it showed.** One thread writes a megabyte at a time to a pipe, another maps and unmaps, and the process gets `SIGWINCH` thousands of times a second. 96 of 200 writes were short.
Their counts were true, so a program that writes the rest lost nothing. `epoll_wait` and its kin gave `EINTR` in the same way. Batch jobs met it through the `SIGCHLD` of any child's end.

**Cause.** Linux queues even an ignored signal for a traced process, and wakes one thread. We [carry its call on](ignored-signal-cuts-transfers.md) when it stops for that signal.
But any thread that leaves a stop or changes its mask takes what is queued. The woken one then finds nothing, and returns with no stop.

**What failed.** Interrupting all other threads as soon as one reports a signal left 0 to 8 of 200 short, since the woken thread may have returned by then.
Looking first in `/proc` whether the signal is ignored, and which threads are awake, took so long that up to 80 were short again.

**A wrong guess.** We held that `SIGCHLD` comes from the kernel, and so cannot be foreseen. But the parent of a tracee hears of its end only inside the tracer's own `wait`.

**Fix** (`tracer/ignored_signals.rs`). A thread that has been asked to pause always stops before it returns, so it is enough to ask before the signal is sent. We need not wait for it.

| Source | What we do | Test, which failed in every run before |
|---|---|---|
| A child's end | Look at it with `WNOWAIT`, ask the parent's threads to pause, and then reap it. None is asked if the thread that made the child is asleep in `wait`, or awaits the signal | `a_childs_end_cuts_no_call_short_beside_another_thread` |
| `kill` and its kin | They now trap for `SIGCHLD`, `SIGURG` and `SIGWINCH` too, and pause their targets | `ignored_signals_cut_no_write_short_beside_another_thread` |
| A child that stops or continues | From its stop signal on, the parent is *watched*: its threads stop at the end of every call | `a_child_that_stops_and_continues_cuts_no_call_short_beside_another_thread` |
| Any that we cannot foresee | The process is watched for 10 s after each | `an_ignored_timer_that_has_fired_before_cuts_no_call_short_beside_another_thread` |

Signals from `scancel` and `run`, and a terminal's change of size, are [announced by pid 1](threads-outrun-a-signal.md) (`ignored_signals_from_outside_the_job_cut_no_call_short_beside_another_thread`).

**Cost,** in µs, as the range of four runs of each build in turn, with `-c 2` on a machine with more work than CPUs:

| | Before | After |
|---|---|---|
| `mmap` and `munmap`, which pay one more `waitid` for each stop | 95 to 117 | 107 to 123 |
| Spawn and wait, with one thread | 1,710 to 2,150 | 1,920 to 2,080 |
| With 128 threads, waiting at once | 1,960 to 2,240 | 2,520 to 2,800 |
| With 128 threads, and not in `wait` when the child ends | 2,270 to 2,600 | 5,890 to 6,990 |
| `kill` with `SIGWINCH`, to a process of two threads | 82 to 93 | 490 to 520 |
| `getppid` in a watched process | 0.2 | 120 to 140 |

**A flaw in the first fix.** It paused nobody if the thread that a signal is aimed at blocked it, since Linux then queues it too. But `pthread_create` blocks all signals, for far longer under a tracer,
and `a_signal_that_its_sender_ignores_is_gone_when_kill_returns` failed.

**Not chosen.**

- Watching every process with threads. That cures all sources, but the last row shows what each call would cost.
- Turning an ignored `kill` into signal 0. It is cheaper than a pause, but would be a second way for a rare call, and does nothing for a child's end.
- Blocking ignored signals in all threads, and hiding that. Every `sigprocmask` and `sigaction` would have to stop, and shells, Go and thread creation make them all the time.
- Watching from the moment that a timer is set. A program may ignore the signal only afterwards, so `sigaction` would have to stop too, and a watch would last as long as the timer.

**Still open.** The first signal in 10 s from a source that we cannot foresee: a timer, `O_ASYNC`, urgent data, a terminal's keys or hang-up, or a parent's death.
The watch begins only when that has been taken, and `an_ignored_timers_first_signal_cuts_no_call_short_beside_another_thread` fails as before.
From reading, the same goes for each `SIGCHLD` that an agent's end sends to a subreaper with threads, since we do not trace agents.

Timers [have since been foreseen](pauses-showed-in-calls.md).
