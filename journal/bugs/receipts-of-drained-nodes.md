# `fsync` confirmed a chunk whose only copies were on nodes that had been taken out

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** A login machine was paused between storing a chunk and committing it. Meanwhile the three nodes that had it were drained and switched off. Its `fsync` succeeded, and the file could never be read.

**Cause.** Only a restart voided a node's receipts. A drain, like `status`, knows only of committed chunks.

**Fix.** A commit counts no receipt of a node that drains, nor of one that was counted out after the writer asked (`DiskMap::vouching`). The writer then has other nodes fetch the chunk.
If all that had it stay away for the grace time, the write fails with `EIO`.

**Tests.** `no_commit_counts_on_nodes_that_were_drained_since_its_chunk_was_stored`, `a_receipt_from_a_node_that_is_counted_out_counts_only_if_the_writer_knew_that`.

**Cost.** A commit names the version of its writer's map. One that is under way when a holder begins to drain may take a few round trips more.

**Rejected.** Counting only nodes that are up: one sick node and one full disk would then stop all writes. Ending a node's life when it is counted out: a sick one would begin another every few seconds.
Keeping each chunk's bytes to send them again: a job's `/tmp` may commit long after it has stored.
