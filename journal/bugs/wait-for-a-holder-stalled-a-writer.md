# The wait for a silent holder stalled a writer

**Found by.** The script of [an earlier bug](cut-of-a-shared-machine.md), which broke once in four runs. It judges only one end of the cut, so it shows this only if the manager takes that end's memory node out. No release has the bug.

**How it showed.** Two machines, each with a compute and a memory node, were cut from each other, and one memory node went out of service. The job on that machine stalled for longer than the promised 3 s.

| Build | That job's longest stall in each run, in seconds |
|---|---|
| 0.4.0 | 1.0, 1.4, 1.4, 1.4, 2.0 |
| 3df8e4c0 | 1.5, 2.4, 4.0, 4.5, 4.6, 4.8, 4.9, 6.3 |
| With the fix, less optimized | 1.4, 1.6, 2.4, 2.4, 2.4 |

The host was crowded, and the runs with the fix also shared their CPUs with other racks. [Later runs](../scripts-survival-and-old-disks.md#the-scripts-of-fixed-bugs) used the final build.

**Cause.** Writers speak only to a chain's head. In the groups that the two memory nodes shared, the only holder left was the one that this compute node cannot reach, so its writes waited for the incoming node to become a holder.
That node now [gives a silent holder 3 s to come back](../returning-memory-nodes.md), on the assumption that nobody waits for it.

**Fix.** It does not wait while a compute node is cut from the remaining holder.

**Test.** `a_silent_holder_is_replaced_at_once_if_a_compute_node_is_cut_from_the_other`, which failed before. The rack's test of such a cut has no bound on stalls, so it had passed.

**Cost.** A brief cut of that kind costs a whole copy, as it did in 0.4.0.
