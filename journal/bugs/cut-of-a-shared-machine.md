# One cut of a shared machine stopped the rack

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A machine with a compute and a memory node was cut from another such machine. Both memory nodes were taken out of service, and with
three in the rack no job started anywhere while the cut lasted.

**Cause.** Every bad link between a compute and a memory node was blamed on the memory node, even if too few were then left.

**First attempt.** One memory node and one compute node were blamed, and the latter was fenced. But the two ends look the same, so whose jobs died was decided by a name.

**Fix.** One memory node goes out, and nobody else. The compute node on its machine still misses one memory node, but writers speak only to a chain's head, and readers go to the other copy.
So the third memory node becomes the head of all their chains. Only with two memory nodes is there no way round, and the compute node is fenced after 3 s.

**A bug in the fix.** If slow links had put both memory nodes out first, neither came back, since each had a cut link to a compute node. A link that chains go round now holds no node out.

**Tests.** `one_memory_node_returns_if_both_ends_of_a_cut_between_shared_machines_are_out`, `a_cut_between_two_shared_machines_costs_one_memory_node_and_no_job`, `jobs_at_both_ends_outlive_a_cut_between_two_machines_with_a_compute_and_a_memory_node_each`.

**Cost.** That compute node waits until the pages that only the node which it misses had are copied: 1.4 s in all for three jobs of 96M.
