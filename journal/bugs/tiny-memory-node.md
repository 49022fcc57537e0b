# A tiny memory node exceeded its capacity

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** It was a documented caveat. A node kept 16 MiB of frames and the records for its disk whatever its capacity.

**Fix.** A node of under 32M refuses to start, and a small one uses no more of its disk than it has room to keep records for.

**Tests.** `a_memory_node_too_small_to_stay_within_its_capacity_does_not_start`, `the_smallest_nodes_stay_within_their_capacity_with_the_largest_disk`.

**Cost.** Nodes of under about 56M spill less than they could.
