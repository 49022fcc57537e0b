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
| A handler could return into another kernel's vDSO | A node with another vDSO looks for such frames on the stacks, and declines |
| A path with `..` could fail a start or a move with `EAGAIN` | `openat2` is repeated |

**Test.** `no_count_goes_back_at_a_move`, `cpu_limits_and_absolute_timers_count_the_time_before_a_move`, `times_keeps_pace_with_the_monotonic_clock_over_a_suspension`, `a_deleted_timers_id_is_not_given_again_after_a_move`, `a_move_neither_repeats_nor_loses_an_edge` and `no_interrupted_call_goes_on_in_another_kernels_vdso` failed before. `a_moved_job_sees_the_boot_time_of_its_first_machine` and `a_path_with_dot_dot_is_followed_while_other_files_are_renamed` test new functions, and were not seen to fail. Nor was `a_move_keeps_the_permission_to_read_a_process`, since our kernel has Yama turned off.

**Cost.** Every `timer_create` stops in the supervisor twice. A rebuilt process has two more mounts, and its limits are read ten times a second once it has used 0.1 s. None of this was timed. Until the rack's version is 14, these are left out as before.

**What remains.** The kernel numbers pipes and sockets itself. We could rewrite `readlink`, but `/proc/net` and sock_diag would then disagree with it, and `lsof` and psutil match those against each other. A TCP socket can get bytes or room while the job is frozen, and nothing shows which entries of a set are due, so collecting their reports could hang a program. Covering each thread's `io` and `schedstat` would triple a job's mounts. Segments' times and mappings' NUMA policies were not attempted.
