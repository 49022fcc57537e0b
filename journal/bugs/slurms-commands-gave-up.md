# Ctrl-Z cancelled a queued `srun`, and requests that Slurm takes were refused

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** An `srun` that was stopped for 13 s lost its job. After another user had cancelled 30,000 tasks, a job that had just ended could not be shown or depended on. `-N 1-3` and a `-w` with only some nodes could "never fit".

**Cause.** A silent command counted as gone. The managers forget by count, and not by age. A range meant its least number, and a list all nodes.

**Fix.** The command holds its job while it is stopped. Forgotten jobs are looked up in the archive. A range gives the least number that holds the tasks, and a list is filled up with the emptiest nodes.

**Test.** `the_job_of_a_queued_srun_is_held_while_that_is_stopped`, `a_job_that_has_just_ended_is_known_however_many_others_end` and `a_range_or_a_part_of_the_nodes_may_be_named_and_steps_take_turns_on_each`. Each failed before, at its first case.

**Cost.** One round trip for each job that a submission depends on. If a stopped command is killed by `SIGKILL`, its job stays held until it is cancelled.
