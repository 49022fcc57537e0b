# A moved job saw other names, peers, start times and deadlines

**Found by.** The differential fuzzer under moves, which finds a file's mappings by its name, and by going through what the manual admitted.

| How it showed | Cause | Fix |
|---|---|---|
| `/proc` gave a removed file or a memfd another name | It was opened by its number | The file system answers one lookup of the old name with that inode, and the name is dropped again. Removed folders on the way are made up |
| A Unix connection had no address, and `SO_PEERCRED` named the first process | It is rebuilt by `socketpair`, in the first process | The supervisor answers those calls. For a listener, the process with the old pid calls `listen` again, or a helper if that has gone |
| `poll`, `usleep` and a futex wait began their time again, once | The deadline is only in the thread's restart block | We find the thread's timer in `/proc/timer_list` |
| A process had a new start time and no CPU time in `/proc/PID/stat`. Java's `destroy` and psutil's `kill` compare that time first | It is a new process | The file that already covers `stat` adds the difference |
| Its size lacked the shared memory that it had used | That record was not saved | It is |
| `stat` gave pipes and sockets new numbers | They are new | It gives the old ones |
| A `flock` ended with its descriptor, though a mapping should have kept it | Nothing shows which open file a mapping has | Refused while the file is locked, open and mapped |
| A POSIX timer for a time of day was late by the pause | Nothing shows whether a timer is absolute | Refused while one runs, once the job has set an absolute timer |

| Other options | Why not |
|---|---|
| Link a removed file again, open it, and remove it | The kernel links no inode that has no name, `/tmp` is sealed, and others would see it in `/rack` |
| Connect Unix sockets again through a listener at the old address | That name may be gone, or be held by the original on the same host |
| Trap every sleep and `poll` at its start | A stop in each, in every job: Go's runtime sleeps every 20 µs, and Python polls before each `recv` with a timeout |
| Take a sleep's start from `se.exec_start` in `/proc/PID/sched` | An ignored signal wakes a traced thread, and the start is then lost |
| Guess that a mapping was made through the descriptor that is still open | A wrong guess keeps a lock for ever |

The seals of a memfd were suspected too, and were right: the check that compared them also compared its name.

**Tests.** `a_move_keeps_the_names_of_removed_files`, `a_move_keeps_the_addresses_and_peers_of_local_sockets`, `a_sleep_that_is_nearly_over_at_the_first_move_ends_on_time`,
`a_move_keeps_start_times_and_sizes_in_proc`, `no_clock_goes_back_at_a_move`, `what_cannot_be_rebuilt_is_refused_by_name_and_the_job_runs_on`.
