# One cut of a shared machine stopped the rack

**How it showed.** A machine with a compute and a memory node was cut from another such machine. Both memory nodes were taken out of service, and with
three in the rack no job started anywhere while the cut lasted.

**Cause.** Every bad link between a compute and a memory node was blamed on the memory node, even if too few were then left.

**Fix.** In that case one memory node and one compute node are blamed, if they explain all the links. The compute node is fenced after 3 s.
With enough memory nodes both still go out, and no job dies.

**Test.** `a_cut_between_two_shared_machines_costs_only_one_of_them`.

**Cost.** With three memory nodes, one machine's jobs die of such a cut. The two ends look the same, so it is the one whose memory node has the lower name.
