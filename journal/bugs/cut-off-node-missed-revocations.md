# A cut-off compute node missed revocations

**Found by.** A review of the documents, by a model.

**How it showed.** A compute node that was cut off from all managers still let a revoked user connect, and so reach their jobs there.

**Cause.** It learnt of revocations only from the managers' views.

**Fix.** Once it has heard no majority of the managers for 2 s, it asks three storage nodes every second (`membership/src/revocations.rs`). They answer from their own logs.

**Test.** `a_compute_node_that_hears_no_manager_learns_of_a_revocation_from_the_storage_nodes`.

**Cost.** Three short connections a second from each compute node, while the managers are away.
