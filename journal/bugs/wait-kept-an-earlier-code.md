# `sbatch --wait` failed for a task that had since succeeded

**Found by.** An independent test of Slurm's commands, by a model.

**How it showed.** A task of an array exited with 3, was requeued, and succeeded. `sbatch --wait` exited with 3.

**Cause.** It kept the highest code of all the ends that it had seen.

**Fix.** It keeps each task's last code.

**Test.** `sbatch_wait_goes_by_the_last_attempt_of_each_task`, which failed before.

**Cost.** None.
