# `status` did not show a cut between a compute node and its callers

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With a compute node cut from another, or from a login machine, jobs [kept off it](run-cannot-reach-its-node.md) and started 2 s late, and `status` said that all was well.

**Cause.** Only links to memory and storage nodes were probed.

**Fix.** A compute node that is slow or fails to connect to another for a job probes it, and complains until a probe passes. When `run` on a login machine asks for another node, the leader shows that for 15 s.
Neither takes a node out of service.

**Test.** `status_names_a_compute_node_that_callers_cannot_reach`.

**Cost.** None. A cut that no job has met is not shown.
