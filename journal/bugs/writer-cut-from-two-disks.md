# A node that was cut from two storage nodes hung others for ever

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A compute node was cut from two of three storage nodes. `ls` of its folder on another node hung for as long as the cut lasted, and its job could not be cancelled.

**Cause.** A chunk needs two receipts, so the node could not save, and never gave its lease back. It still reached the names group, and so was not fenced.

**Fix.** A writer that reaches only one storage node has that pass its chunks on.

**Test.** `a_client_that_reaches_only_one_node_still_saves_its_files`.

**Cost.** None without a fault.

**Not taken.** Fencing the node would have killed its jobs.
