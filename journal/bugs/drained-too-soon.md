# A compute node was called drained too soon

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.**

1. A job had ended, and its `run` had a slow reader. `drain` returned, the node was switched off, and most of the output was lost.
2. Between two steps of `sbatch -N 2`, `drain` of the second node returned at once. The next step waited for ever.
3. With nodes to spare, one rolling restart of a node in four to ten still killed a job. Its `srun` had just chosen that node.

**Cause.** A node was drained once the manager counted no job on it.

**Fix.** 1: the node must also say that it has no job and no `run` attached. It names the last order that it has carried out, so a word from before its last job does not count.
2: as its drain begins, it is claimed for each running job that would have too few nodes without it. It takes those jobs' steps, and waits for their end. 3: `srun` claims a step's nodes at the manager before it starts anything, and chooses again if one is draining. A claim lasts as long as its job.
`nodes` and `drain` say what is left.

**Tests.** `a_compute_node_is_not_drained_while_it_has_the_output_of_an_ended_job`, `a_node_is_not_drained_while_a_job_needs_it_for_its_steps`,
`a_node_that_a_job_has_chosen_for_a_step_is_not_drained_before_that_job_ends`, `a_job_gets_a_draining_node_for_a_step_only_if_its_claim_came_first`, `a_drained_node_gets_no_step_when_the_next_ones_drain_begins`.

**Cost.** A drain waits for a `run` whose reader never reads, as it does for a job that never ends. It also waits for every job that has run a step there, as under Slurm. A step on other nodes takes one more entry in the managers' log. Protocol version 10, and format 7 for managers' disks.

**Failed attempt.** At first we worked out afresh which jobs were short of nodes. A tester of the fix showed that the next node's drain then put a drained one back to work.
