# A step beyond its job's nodes failed while a node was away

**Found by.** An independent test of the queue and of Slurm's commands, by a model.

**How it showed.** A job on one node ran `srun -N2` while the rack's other compute node was drained for a restart. The step failed at once.

**Cause.** A step waited only for as many nodes as its job had.

**Fix.** It waits whenever the rack has enough nodes, up or not.

**Test.** `a_step_beyond_its_jobs_nodes_waits_for_one_that_is_drained`, whose script failed on the build before.

**Cost.** None.
