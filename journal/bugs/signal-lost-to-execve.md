# A signal died with a thread that another's `execve` ended

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A process of several threads outlived a `SIGTERM` that came as one of them called `execve`. Once, under random calls and kills, one stayed stopped after `SIGSTOP` and `SIGCONT`.

**Cause.** A traced thread takes a signal off its process's queue, and stops for us. `execve` waits until the other threads are out of their writes, and counted such a thread as ready.
Killed in that stop, it loses the signal if we have seen the stop. If we have not, the kernel sends it again, and so, by our reading, a `SIGSTOP` after its `SIGCONT`.

**Fix.** A call that kills threads also waits for those that have taken a signal, until that is delivered.

**Tests.** `a_process_that_is_terminated_as_it_executes_a_program_dies`. The stop was seen only in `a_job_outlives_processes_that_end_in_any_way_during_any_call`, once in 36 runs.

**Cost.** None.
