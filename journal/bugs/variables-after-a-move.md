# A moved job's variables name its first node

**Found by.** Reading the manual, by a model.

**How it showed.** After a move or a resume, `SLURMD_NODENAME` and `SLURM_JOB_NODELIST` name the first node, and `SLURM_RESTART_COUNT` has not risen. A new `srun` step got the right `SLURMD_NODENAME`, but the old list.

**Cause.** A process's variables are its own memory. Shells, Python and the JVM copy them as they start, and a script may have built file names from them.

**Fix.** A new step gets the new list. For processes that already run, no fix is possible: nothing shows which bytes are copies of a variable, and a script whose `$SLURMD_NODENAME` changed between two lines would lose its files.
`hostname` gives the present node. `SLURM_RESTART_COUNT` is right to stay, since scripts use it to tell that they have begun again.

**Test.** `a_step_that_begins_after_a_move_is_told_of_its_jobs_new_node`, which fails without the fix.

**Cost.** None.
