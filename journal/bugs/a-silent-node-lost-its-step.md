# A node that was silent for two seconds lost its place in a step

**Found by** independent tests of the clients, of clients' records and of an upgrade, by models.

**How it showed.** A pause of 2.6 s sent a job's first step to a node outside the job. A job whose next step met a frozen node was reported 7 s after the freeze. During an upgrade from version 15, steps waited for ever.

**Cause.** `srun` gave a node 2 s to answer, and did not watch for the fence while it knocked. It also asked every first node for its lineup, and that asked every manager for stand-ins, which version 15 does not know.

**Fix.** A step waits until its node answers or its sandbox is known to have failed, and watches for that meanwhile. After the grace time the job ends as `NODE_FAIL`. A job that an `srun` has only just started still keeps off a node that it cannot reach, as `run` does: `jobs_and_steps_keep_off_a_node_that_their_callers_cannot_reach` failed without that.
Only a job that begins on a rack of version 16 has a lineup.

**Tests.** `a_node_that_is_silent_for_a_while_keeps_its_place_in_a_step`, `steps_run_on_nodes_of_both_builds_during_an_upgrade_from_the_last_release`.

**Cost.** A lasting cut between just two of a script's nodes now ends its job, where its first step used to get another node.
