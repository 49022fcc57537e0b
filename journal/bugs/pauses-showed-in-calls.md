# Pauses and ignored signals still showed in five kinds of call

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** Every checkpoint pauses a job, and an ignored signal wakes a traced thread. The table says what programs then saw.

**Cause.** Each of these calls loses something when it is interrupted, which making it again does not bring back.

**Fix.** See the table. Three promises that had been taken out of the runs with freezes are back in them.

**Test.** See the table. Each failed without the fix, except for the race in a `write`.

**Cost.** A stop for each `alarm`, `setitimer`, `timer_settime` and `sigwait`, and a second for `sigwait` in a process with threads. A freeze is refused if a message with credentials stays half sent for 2 s. None of this was measured.

| What showed | Fix | Test |
|---|---|---|
| A signal that one thread awaited went to another, and killed the process | The other thread puts it back, and waits until it is taken (`tracer/signal_waits.rs`) | `an_awaited_signal_goes_to_its_waiter_whatever_pauses_the_process` |
| `recvmsg` with `MSG_WAITALL` ended early, without credentials | It first waits in a call that takes nothing, and is not paused once it has bytes (`restart/shield.rs`) | `ignored_signals_cut_no_local_message_short_that_names_its_sender`, with freezes |
| `sendmmsg` and `recvmmsg` returned early | They are carried on | `ignored_signals_cut_no_batch_of_messages_short` |
| A reset cost a `write`, `sendfile` or `splice` its count | It returns the count, and the thread's next call on that socket gets the error from us (`restart/owed_errors.rs`) | `ignored_signals_cost_no_count_of_bytes_when_a_waiting_sendfile_is_reset`, `ignored_signals_cost_no_count_of_bytes_that_were_sent_before_a_reset` |
| An ignored timer's first signal cut another thread's call short | The process is watched from shortly before the timer fires (`supervisor/src/timers.rs`) | `an_ignored_timers_first_signal_cuts_no_call_short_beside_another_thread` |

**A flaw in the first fix,** which a model that tested it found. Any thread but the leader put a signal back, so a waiter got every `SIGCHLD` that Linux would have dropped. A signal is now put back only if the thread that it is aimed at blocks or awaits it
(`a_childs_end_that_its_creator_ignores_reaches_no_waiter`).

**What remains.**

- A socket's timeout counts from the first interruption. The kernel keeps the time that is left only on the thread's stack, so we would have to stop at every `read` and `write` to know it. The call is late, but its result is right.
  That time is a local variable (`timeo` in `unix_stream_read_generic`, `net/unix/af_unix.c`), which is dropped with `EINTR`. We tried the scheduler's record of when the thread last ran, `se.exec_start` in `/proc/PID/sched`.
  It is on a clock of each CPU's own: on three CPUs of one virtual machine it was 197, 212 and 216 s behind the monotonic clock. Sampling a thread's count of sleeps cannot tell a call that has waited long from the next one,
  if that is interrupted before it sleeps. It would so end some waits early, which is worse.
- No call announces a signal from a terminal, `O_ASYNC`, urgent data or a parent's death. Only [watching every process with threads](another-thread-takes-the-signal.md) would cover those, at 120 µs a call.
- `SIGCONT` wakes every traced thread, whatever it blocks (`prepare_signal` in `kernel/signal.c`), so it still ends a message with credentials early.
- Under a program's own filter that forbids `poll`, a `recv` with `MSG_WAITALL` still fails at a reset in place of giving its first part. If we kept that error back, another thread would take the stream for whole.

Each has a test in `semantics::known_issues`.

**A later fix.** Any filter of a program's own used to keep us from waiting in another call. We now run the filter on that call first (`under_a_filter_a_reset_costs_no_bytes_that_came_before`, which failed before).
A process also keeps our record of its timers over an `execve` (`an_ignored_timer_from_before_an_execve_cuts_no_call_short`, which failed before).
