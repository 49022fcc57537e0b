# A step killed its programs before they could save their work

**Found by.** A tester of the clients, on a running rack.

**How it showed.** `scancel` of `srun wrapper.sh` was over at once. The program below the wrapper never finished its handler of `SIGTERM`.

**Cause.** The shell died of `SIGTERM`, and `srun` kills what a task leaves behind.

**Fix.** Once the step or its job has been asked to end, what is left has `kill_wait_seconds`. `srun` gets no signal from pid 1, or its tasks would get two, so it tells by pid 1's name.

**Test.** `a_program_below_a_tasks_shell_has_time_to_save_its_work`.

**Cost.** A task's daemon that ignores `SIGTERM` keeps a cancelled step for those 10 s.
