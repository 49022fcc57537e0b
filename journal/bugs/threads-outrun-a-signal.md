# Threads outran a signal

**How it showed.** After `kill(child, SIGTERM)` had returned, a child with threads read the end of its input and exited 0, in over half of all rounds. A thread that ignored `SIGTERM` just while it sent that to its own group was killed by it.
And `waitpid` with `WNOHANG` missed a child whose pidfd was readable.

**Found by** a tester of the core, on a running rack.

**Cause.** Linux decides as a signal is sent whether it is ignored, or ends every thread. For a tracee it only queues it, and wakes one thread. And a tracee's parent can collect it only after the tracer has.

**Fix.** Calls that send signals are trapped, but for the four that are ignored by default. If a process with threads would die of the signal, or is the sender and ignores it, its threads are paused first, as for `SIGKILL`.
Afterwards one is let go to take the signal, and the rest wait for that (`tracer/kills.rs`). The same is done at an `exit_group` with a fatal signal pending, whoever sent that. A wait with `WNOHANG` is trapped, and the tracer first collects those that have exited.

**Tests.** `no_thread_runs_on_once_a_fatal_signal_has_been_sent`, `a_signal_that_its_sender_ignores_is_gone_when_kill_returns`, `a_child_can_be_collected_as_soon_as_its_pidfd_says_so`.

**Cost.** A stop for each such call, and a look in `/proc` if the target has threads.

**A flaw in the first fix,** found by another tester: a signal for one thread paused them all if any other could have died of it, which took 3.4 ms where it had taken 85 µs. Now only its receiver is asked
(`a_harmless_signal_for_one_thread_wakes_no_other`).

**Signals from outside the job,** by `cancel`, a time limit or `run`, were left out at first, since pid 1 sends them and is not traced. It now tells the shim before it sends one, and again afterwards (`announcements.rs`).
The threads stay paused in between, and then one takes the signal. Pid 1 waits only until they have been asked to pause, and for half a second at most (`no_thread_runs_on_once_its_job_is_cancelled_or_out_of_time`).
We did not have the supervisor send them, since it does not know who is a step, and programs would see another sender. Nor do we trace pid 1, whose every child's end would then be a stop.

**What remains is a delay.** We do not see the kernel send a signal, so other threads run on until it is taken. They once could also [exit first](exit-overtakes-a-signal.md).
A thread in `vfork` or another wait that only a kill ends takes no signal until that is over (`a_fatal_signal_ends_a_process_that_waits_in_vfork`). We could end it only with `SIGKILL`, which would give the wrong status.
That wait ends only for a pending `SIGKILL`. The kernel turns another fatal signal into one only for a task that is not traced (`complete_signal` in `kernel/signal.c`), and a tracer can let go only of a task that has stopped.
