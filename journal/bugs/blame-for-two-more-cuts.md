# The detector misjudged two kinds of cut

**Found by.** An independent test of the core's servers, by a model.

**How it showed.** With three memory nodes sick and long repaired, a fourth bad link hung a paging job. And when two compute nodes of one domain were cut from memory nodes, those were blamed, and no job started anywhere.

**Cause.** Nodes that held nothing any more counted towards the three beyond which the network is blamed. A compute node was blamed only for peers that no other compute node missed.

**Fix.** Memory nodes that the map no longer uses are not counted. Accusers are grouped by the domains in their heartbeats, unless all share one.

**Test.** `sick_memory_nodes_that_hold_nothing_keep_no_other_from_going_out` and `a_domain_of_compute_nodes_that_is_cut_from_memory_nodes_is_the_one_that_goes`. Their scripts failed before, and take minutes, so CI leaves them out.

**Cost.** None.
