# On a job's other nodes, each step was a job of its own

**Found by.** An independent test of the queue and of Slurm's commands, by a model.

**How it showed.** In five ways, with no fault but in the last. A file that one step left in `/tmp` or `/dev/shm` was gone in the next. Three steps held 330M of a `--mem` of 150M. A node held 210M of a `--cache` of 32M.
A second, overlapping step waited for ever once all of the rack's memory was reserved. A step waited while the managers had no quorum.

**Cause.** `srun` submitted a child job for each other node, with the job's whole `--mem`. The job could lend that only once.

**Fix.** [One sandbox for each of a job's nodes](../one-sandbox-on-each-node.md), which steps enter.
Smaller changes were judged by reading, and each is worse. Passing on `--cache` makes overlapping steps wait for each other's cache. Lending the memory twice breaks other jobs' reservations. Failing a waiting step would fail steps that only take turns.

**Tests.** `a_steps_files_in_tmp_on_another_node_are_there_for_the_next`, `steps_on_another_node_share_their_jobs_mem`, `tasks_on_another_node_keep_to_their_jobs_cache`, `overlapping_steps_start_though_all_memory_is_reserved`,
`a_step_on_its_jobs_own_nodes_needs_no_manager`, and those in `slurm/sandboxes.rs`.

**Cost.** A job on several nodes starts and ends one exchange with the managers later (not measured), takes a job id for each node, and holds its `--cache` on all of them.
