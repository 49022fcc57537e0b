# A program whose static arrays were larger than its node died as it started

**Found by.** An independent test of the pager, by a model.

**How it showed.** A program with a static array of 133G, on a node of 125G with `--mem 141G`, died of `SIGSEGV` with no reason. Fortran programs with fixed dimensions look like that.

**Cause.** `execve` reserves a program's zeroed data, and Linux refuses one reservation that exceeds its RAM and swap (`elf_load` in `fs/binfmt_elf.c`). We add `MAP_NORESERVE` only to calls that the program makes.

| Option | Why not |
|---|---|
| Set `vm.overcommit_memory=1` | It is the whole machine's setting, and the operator's |
| Execute the dynamic loader, with the program as its argument | `/proc/self/exe` would be wrong, static programs have none, and we would have to read every program before its `execve` |
| Execute a copy with a smaller header | `/proc/self/exe` and `$ORIGIN` would be wrong |
| **Finish what the kernel began** | Chosen |

**Fix.** The kernel fails after it has given up the old program, and its `SIGSEGV` stops in the tracer like any other. The supervisor drops the signal. It has the thread map its segments, its interpreter and the vDSO, and writes the tables on its stack (`loader/`). A rebuild does the same.

Two things must be done before the call, so they are done only in jobs whose `--mem` exceeds their node's RAM and swap. No other job could use such an array.

- Only a successful `execve` ends a registration for `rseq`, and the kernel would go on storing to the old program's area. So we end it first, and renew it if the call returns.
- Nothing on the new stack tells arguments from the environment, so we count the variables.

**What remains.** The kernel writes no core file for such a process, since it never recorded the program's format. A process under a seccomp filter of its own still dies, because that filter might forbid our calls.

**Tests.** `a_static_array_can_be_larger_than_its_node`, `a_job_whose_static_array_is_larger_than_its_node_can_move`, `a_static_array_beyond_a_ulimit_ends_only_its_own_process`.

**Cost.** Two more stops for each `execve` in those jobs, and five for one that fails. Other jobs pay one `sysinfo` call.

**A later fix.** A program that its user could execute but not read still died, since the thread could not open it. A review of the fix, by a model, suggested that. The supervisor now lends the thread a descriptor, which is closed before the program begins
(`an_execute_only_program_can_have_a_static_array_larger_than_its_node`, which failed before). Its interpreter must still be readable.
A review of that fix, by a model, saw that a kill or a `SIGSTOP` from outside, in the microseconds before the thread asks for the descriptor, would leave the supervisor waiting for ever. It now gives up if the thread stops, and the process then dies. That race was not reproduced, and has no test.

**Still open.** An independent test, by a model, then sent `SIGCONT` to such programs as they started, and hung the job in two runs of two, with about 1,400 signals each. By reading, the signal interrupts the thread's wait for the descriptor, and nobody answers the call when the kernel restarts it.
With `SIGSTOP` and `SIGCONT` in turn, 3 of 1,828 starts died of `SIGILL`. Neither happened to a readable copy. Serving the restarted call too should end the hang, but no fix has been tried.
A readable copy did hang under `scancel --full -s STOP`, with its new agent stopped. Pid 1 knows agents by their name, so one that has none yet can get the stop, and is left out of every `SIGCONT`. That could happen to any paged process, but four runs with an ordinary program did not show it.
