# `srun -o` emptied a file that it was to append to, and appended to one that it was to empty

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** With `SLURM_OPEN_MODE=append`, 1 of 1,003 lines was left. In a requeued job, a script counted 130 lines of a step that had printed 60.

**Cause.** Only the exact value `a` meant append, and `sbatch` removed the caller's variable. Without it, a step appended whenever its job had been requeued.

**Fix.** The variable is read as the option is: by its first letter, and any other is refused. `sbatch` passes it on. A step appends only if it is asked to.

**Test.** `a_step_appends_to_its_file_if_and_only_if_it_is_asked_to`, which failed before.

**Cost.** A script that wants the output of every attempt in a step's file needs `--open-mode=append`, as under Slurm.
