# Options for output files did not do what they say

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With `SBATCH_OPEN_MODE=append`, the output file was emptied. With `--open-mode=truncate`, a requeued job's file held both attempts' output.
In a job, `srun -N 2 -o /tmp/out.%t` succeeded, and the second task's output was nowhere.

**Causes.** `sbatch` read only eight of Slurm's variables, and ignored the others without a word, among them `SBATCH_NO_REQUEUE`, `SBATCH_ARRAY_INX` and `SBATCH_WAIT`.
A job's record could not tell `truncate` from no wish at all. Only `srun` outside a job refused a private folder.

**Fix.** Twelve more variables count as their options. `truncate` holds for every attempt. Tasks on another node refuse such a file.

**Tests.** `the_callers_variables_can_ask_to_append_and_to_wait`, `a_requeued_job_empties_its_output_file_unless_it_asks_to_append`, `a_task_outside_its_jobs_nodes_does_not_write_its_output_to_a_tmp_that_ends_with_it`.

**Cost.** The open mode has a third value in messages. What is on the managers' disks reads as before.
