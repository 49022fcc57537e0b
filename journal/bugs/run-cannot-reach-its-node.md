# `run` gave up a job that it could not attach to

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With one compute node cut from another, every nested `run` and step was sent across the cut and killed, though other nodes were idle. A `run` also died in a flood of connections.

**Cause.** `run` tried once to attach, and nobody checks the links to a compute node.

**Fix.** `run` tries for as long as the job has that node. After 2 s without an answer it asks for another, which the manager grants only if the job has
not begun. `srun` prefers nodes that answer it.

**Test.** `jobs_and_steps_keep_off_a_node_that_their_callers_cannot_reach`, `run_tries_again_to_attach`.

**Cost.** Such a start takes 2 s longer. A step makes one more connection to each node if it has a choice.
