# A step succeeded though it had lost a process for memory

**Found by** an independent test of Slurm's commands, by a model.

**How it showed.** The first stage of a task's pipeline was killed for memory. `srun` gave 0, so `srun ... && mv part result` published a part of the result.

**Cause.** Only the job's outcome was corrected. `srun` never heard of a kill below its tasks.

**Fix.** Before the kill, the shim sends `SIGURG` to an idle thread of the nearest `srun` above the victim. That thread blocks it, so it is still pending when the step ends, and `srun` then gives 137.
A signal with a handler could come after the task's end, and a count for the whole job would also fail the step's neighbours.

**Test.** `a_step_fails_if_any_of_its_processes_is_killed_for_memory_and_its_neighbour_does_not`.

**Cost.** `srun` reads one file of `/proc` at its end.
