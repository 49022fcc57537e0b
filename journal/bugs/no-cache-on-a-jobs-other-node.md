# A job timed out while its task waited for cache on the job's own second node

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** Another job had pinned that node's whole cache. Also, ten steps ran at once on a node where the job held one CPU.

**Cause.** A job held only CPUs on its other nodes, and its steps counted only the first node's.

**Fix.** It holds the least cache on each node, and lends that to one step at a time. Steps take locks for every node's CPUs.

**Test.** `a_job_starts_only_with_cache_for_a_step_on_each_of_its_nodes` and `a_range_or_a_part_of_the_nodes_may_be_named_and_steps_take_turns_on_each`. Neither case was run on the old code.

**Cost.** Up to 16M of each other node's cache cannot be pinned by others.
