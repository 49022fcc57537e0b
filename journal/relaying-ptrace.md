# Relaying `ptrace`

## The problem

A thread has one tracer, and in a job that is the supervisor. So `gdb`, `strace`, `py-spy` and `eu-stack` got `EPERM`, and every program built with AddressSanitizer failed at its exit.
Leaving processes untraced would not help: the kernel's `PTRACE_PEEKDATA` fails at an evicted page, where the supervisor's own read waits for it.

## Decisions

The options were weighed by reading the code. None was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Who may attach | The caller makes `get_robust_list` on the target in place of its `ptrace`, and the kernel's answer decides. We add only Yama's rule | Trying with the caller's ids in the supervisor misses Landlock. `process_vm_readv` has its arguments in memory, where another thread could turn a refusal into `EFAULT` |
| How a debugger's waits are seen | It stops at every call, but only while a tracee runs or has news. A profiler's reads of a held process cost no stop | A later filter would stay for good, and the supervisor tells a program's own filters from ours by their number |
| Where a wait is answered | At its exit, after the kernel has looked for real children | A call that is skipped at its entry still goes through the seccomp filters, with the number -1 |
| How a thread is stopped | As for a freeze, so an interrupted `epoll_wait` or long `write` goes on afterwards | A real `SIGSTOP` would show to its parent |
| How our own calls are hidden | The entry is reported before the seccomp trap, with untouched registers. The end is reported at the first *pause* at which the thread is past its `syscall` instruction and nothing is left to restart. That costs one more stop for each call | The supervisor injects, repeats and replaces calls in some twenty ways. Each would have had to say so, and the next would forget |
| Registers of a call that we restart | They are put back while the thread is held, and the restart is decided afresh afterwards | Translating them both ways, in every request |
| A step over `syscall` | It is followed as a call, and reported at the same pause | The kernel's step would skip the stop at the call's exit, which layout calls need |
| A debugger's `SIGSTOP` to its own tracee | It becomes a pause | A borrowed thread passes a real one on unseen, which stops the whole process |
| A write | As our own stores, with its page pinned. Unpaged read-only pages go through `/proc/PID/mem`, and paged ones are refused | Forcing a write to a paged read-only page would need the pager to lift its protection with no fault |
| Hardware watchpoints | Passed to the kernel | Refusing them was tried. gdb sets them as it resumes, and an error there leaves the thread in the copy of an instruction that it was stepping over, where it crashes |
| Agents | Refused. Two tests in `stalls.rs` stopped an agent by attaching to it, and now have a pipe send it `SIGSTOP`. A reviewer found them as strict: the assertions are unchanged, and the agent does stop and wake | Leaving it to the kernel, as before. `pgrep -f` offers an agent beside its program, and `py-spy` on one hung the whole job |
| A freeze | A held thread counts as still, so a suspension works, and a move is refused at once | Handing held threads over to the freeze works only for those at a pause. For the others the job stood for 2 s, and the refusal gave the wrong reason |

## What went wrong first

The first version could only stop and read, and gdb could harm a program with it.

1. **`continue` and Ctrl-C hung gdb if the program had threads** (12 runs of 12). The signal began a `Delivery` (`tracer/kills.rs`), which kept the other threads paused until its taker paused again, while the taker was parked for the debugger.
   Now the debugger judges a signal before `kills` sees it, and a debugged process has no deliveries. Linux too acts on no signal at once if a tracer may yet withhold it.
2. **Killing gdb then killed the program.** We delivered the signal that it was held at. Linux drops one that the tracer has heard of.
3. **After a refused `continue`, a static program stayed stopped** (4 of 4). `continue` is no longer refused, and gdb's `SIGSTOP` is no longer real. The cause itself was not found.

## Jobs that never call `ptrace`

They get one more rule in their filter, for that call. Each way into `tracer/debuggers` first looks at a table that is empty for them, and `Task::pace` stays `None`, so they make no new stop and no new request to the kernel.

## Left to do

- A light process that is held at a signal cannot be adopted, since only a pause or a trap lends a thread. So a suspension gives up after 20 s. Turning such a hold into a pause would mean sending the signal again.
- `strace` stops at each of its own calls too. Twenty Python threads that woke every 5 ms for the interpreter's lock hardly advanced under it, on a crowded host. A filter for a debugger's `wait4` would spare those stops.
- LTP's cases for `ptrace` have not been run.

Yama's rule is untested, for lack of a kernel with it.
