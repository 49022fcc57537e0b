# One machine was counted as several failures

**Found by.** An independent test of memory nodes, by a model.

**How it showed.** A healthy compute node was fenced when one machine with two memory nodes was cut from it. With four nodes on a sick machine, paging stood still for the whole cut.

**Cause.** The detector counted nodes, both as proof against a compute node and against the limit of what may be blamed.

**Fix.** It counts failure domains, and finishes one domain before it blames another.

**Test.** `a_compute_node_is_not_blamed_for_missing_all_the_memory_nodes_of_one_machine` and `all_the_memory_nodes_of_a_machine_that_is_cut_off_leave_service`.

**Cost.** None.
