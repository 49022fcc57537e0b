# Storage nodes that were switched off delayed a fence

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** Four of seven storage nodes were drained and switched off. A compute node then froze, and its job's death was reported after 25 s.

**Cause.** No compute node is fenced while most storage nodes are silent, since the fence could not hold. But that depends only on the names group.

**Fix.** A node whose last word was that it is not in that group does not count.

**Test.** `silent_storage_nodes_outside_the_names_group_delay_no_fence`.

**Cost.** None.
