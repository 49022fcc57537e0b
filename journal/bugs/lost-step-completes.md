# A job was COMPLETED though its second node had died

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** The second node of an `sbatch -N2` job was killed. `srun` failed, the script went on with half of its results, and the job was COMPLETED.
The same happened if too few nodes were up when a step began.

**Cause.** A step told its job nothing but an exit code.

**Fix.** The `run` command of a step that is lost, with its node, its memory or its link, tells the manager and waits to be killed. The job ends as
`NODE_FAIL`, or is requeued. A step waits for as many nodes as its job asked for, but not in the queue for one that has failed.

**Test.** `a_job_whose_second_node_dies_runs_again_from_its_start`, `a_step_waits_for_a_node_that_its_job_was_promised`.

**Cost.** A script can no longer go on after losing a node, as it cannot under Slurm without `--no-kill`.
