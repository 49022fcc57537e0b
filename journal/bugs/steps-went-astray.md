# Steps ran on the wrong nodes, and their ends were recorded wrongly

**Found by** an independent test of the queue and Slurm's commands, by a model, and one of moves.

**How it showed.** `srun -n $SLURM_NNODES` ran all its tasks on the first node. After a move, `srun -w $(hostname)` had another `/tmp`. A job whose second node outgrew `--mem` was `FAILED`, and not `OUT_OF_MEMORY`. A crash under `srun` was recorded as 139:0. A step lost its time limit to its job's suspension. `-K1` was refused, and `SLURM_MPI_TYPE` ignored.

**Cause.** `srun` packed tasks, took its node from variables, made a code of every end, and timed steps by a clock that runs during a suspension.

**Fix.** Tasks spread over the job's nodes. The present node is the host's name. A step that outgrows its job's memory ends the job. An `srun` that is a job's program dies of its task's signal. A step's time is counted in short ticks.

**Test.** `a_step_spreads_over_its_jobs_nodes_and_its_tasks_deaths_are_recorded_as_they_were`, `a_step_of_a_job_that_has_moved_runs_where_the_job_is_now` and `a_suspension_counts_against_no_steps_limit_and_only_against_its_own_period`. Each failed before, at its first case.

**Cost.** Each suspension still costs a step up to a second of its limit.
