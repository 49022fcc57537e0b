# A nested step erased an earlier step's output

**Found by.** An independent test of Slurm's commands, by a model.

**How it showed.** An `srun -o step-%J.out` that a task started on the job's second node emptied the synced file of step 0.

**Cause.** Steps were counted in `/tmp`, and each node has its own.

**Fix.** On other nodes, `srun` takes its number by running an empty step on the first, as `srun --jobid` does. That needs no new message.

**Test.** `a_nested_step_on_another_node_gets_a_number_of_its_own`, whose script failed before.

**Cost.** Such a step starts some tens of milliseconds later (not measured). 

**Emptying `/tmp` did the same,** so the count has a copy in `/var/tmp` (`emptying_tmp_makes_no_step_take_an_earlier_number`). A script that empties both between two steps still restarts it. A job has no other place that a checkpoint keeps, and a count in the managers would make every step wait for them.

**An independent test of the fix, by a model,** found that such a step failed if its job was suspended meanwhile, or the managers were away for 30 s. It now tries again, but still waits for the managers, which it did not before. That is the price of a number that erases nothing.

## Without the managers

Such a step waited for the managers, because only they could tell a command where a job's first node is, and admit it there. Blocks of numbers for each node would make the numbers of plain steps leap, and ranges for each depth of nesting do not fit in 32 bits.
A job with [sandboxes](../one-sandbox-on-each-node.md) now has its count in the monitor of its first node, which any of its steps can ask (`a_task_on_a_second_node_starts_a_step_while_the_managers_are_down`). The way above remains for steps outside a job's nodes.
