# A script of two nodes was told of one

**Found by.** A review of `ee1418c`, with the usual loop that starts a worker on each node of `SLURM_JOB_NODELIST`.

**How it showed.** With `-N 2` the list had one name. The loop did half of the work, and the job was `COMPLETED`.

**Cause.** A job was given only its first node. `srun` chose the others for each step, so there was nothing to list.

**Fix.** The decision that starts a job names all its nodes, and holds its CPUs on each. The variables, `squeue` and `sacct` list them, steps go there first, and a drain waits for them.
Naming the nodes without holding CPUs would have been less work, but a job that starts a worker on each would then share those with whatever else was placed there.
A step on such a node counts no CPUs of its own, or they would be counted twice.

A job whose nodes must all be large could now wait for ever on a rack with one large node, so that is refused at submission.
Slurm ends a job when any of its nodes fails. Here that still happens only under a step, or when a step names the node, since a death should cost no job that had nothing on it.

**Tests.** `a_script_is_told_of_all_its_nodes_and_can_start_a_step_on_each`, `a_job_holds_cpus_on_all_its_nodes_and_its_steps_use_those`.
Three tests of drains took the second node of a job for one that it did not hold. They now ask the same of a node that it really does not hold.

**Cost.** Such a job waits until all its nodes have room, as under Slurm. Cache is not held on the other nodes, so a step can still wait for that.
