# Counts, CPU limits, timer ids and epoll edges began again at a move

**Found by.** Reading the manual against the promises, and an independent test of moves, by a model.

**How it showed.** The manual listed most of these as things that a moved job can notice, while G4 and G5a promise the same output or a refusal.

**Cause.** No call sets them in a new process.

**Fix.**

| What showed | Now |
|---|---|
| Faults, switches and I/O went back | They are saved with the CPU times, and added to `getrusage`, `wait4`, `status`, `io` and `schedstat` |
| An absolute CPU timer or sleep was late by all earlier CPU time | The kernel gets a translated copy of the expiry |
| So was `RLIMIT_CPU` | The scan sends the signals. A translated limit would have been inherited by children, whose time does begin at zero |
| `times` leapt, and `btime` was the new machine's | The first goes on with the monotonic clock, and the second stays. `btime` could instead keep `btime` plus uptime at the time of day, but psutil would then take each process for a new one |
| A deleted timer's id was given again | The last id is noted at `timer_create` |
| `PR_SET_PTRACER` refused every move | It is noted, and set again |
| An edge-triggered entry fired again | For pipes, eventfds and Unix connections in an idle set, the rebuild collects that report |
| So did one for a TCP socket | The sets are now described after the connections have settled. If neither end has bytes left to send, nothing can happen to it, so its report is collected too |
| Mappings lost their NUMA policies and names | The process is asked for each mapping's policy, and both are set again. A refusal would not do, since OpenBLAS binds its buffers and Go names its arenas |
| A handler could return into another kernel's vDSO | A node with another vDSO looks for such frames on the stacks, and declines |
| A path with `..` could fail a start or a move with `EAGAIN` | `openat2` is repeated |

**Test.** `no_count_goes_back_at_a_move`, `cpu_limits_and_absolute_timers_count_the_time_before_a_move`, `times_keeps_pace_with_the_monotonic_clock_over_a_suspension`, `a_deleted_timers_id_is_not_given_again_after_a_move`, `a_move_neither_repeats_nor_loses_an_edge` and `no_interrupted_call_goes_on_in_another_kernels_vdso` failed before. `a_moved_job_sees_the_boot_time_of_its_first_machine` and `a_path_with_dot_dot_is_followed_while_other_files_are_renamed` test new functions, and were not seen to fail. Nor was `a_move_keeps_the_permission_to_read_a_process`, since our kernel has Yama turned off.
`a_move_repeats_no_edge_of_a_connection` and `a_move_keeps_the_numa_policies_and_names_of_mappings` failed before. Our kernel keeps no names of mappings, so only the policies have been seen to move.

**Cost.** Every `timer_create` stops in the supervisor twice. A rebuilt process has two more mounts, and its limits are read ten times a second once it has used 0.1 s. A description makes one more call for each mapping, in one batch. None of this was timed. Until the rack's version is 14, these are left out as before.

## What remains

| What | Why | Test, expected to fail |
|---|---|---|
| Numbers of pipes and sockets in `/proc` | The kernel chooses them. We could rewrite `readlink`, but `/proc/net` and sock_diag would then disagree with it, and `lsof` and psutil match those against each other | `a_pipes_link_in_proc_agrees_with_stat_after_a_move` |
| An edge in a set with events due | `fdinfo` lists a set's entries, but not which are ready. Only `epoll_wait` tells, and it takes the events from a job that may yet run on where it is. Collecting a report that was due would hang the program, while one too many costs it an `EAGAIN` | `a_move_repeats_no_edge_in_a_set_with_events_due` |
| An edge of a connection with bytes on their way | They can arrive while the job is frozen, with the same risk | |
| A segment's times and last pid | `shmctl` sets only the owner and the mode. Correcting `IPC_STAT` would leave `/proc/sysvipc/shm`, which `ipcs` reads. And a fork or an exit sets these fields too, in whole seconds, so we could not tell the rebuild's values from the job's | `a_move_keeps_a_segments_times` |
| Each thread's `io` and `schedstat` | Covering them would triple a job's mounts | |
