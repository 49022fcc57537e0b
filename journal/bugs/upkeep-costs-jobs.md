# Compaction voided a checkpoint, and a restart lowered a log's limit

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** A job overwrote its own file after a checkpoint, and lost that checkpoint although nobody else had looked. Another was killed at a log of 34M, where the limit was 50M, because a storage node had been down when its log passed 1M.

**Cause.** Compaction recalled the job's lease, which counts as a look. The limit came from the rack's size at one moment, and a rack of three seemed a third smaller without one node.

**Fix.** Compaction leaves a leased file alone while a checkpoint guards or locks it. The size is asked for again before a job is ended, and is divided by no more copies than there are nodes up.

**Test.** `compaction_recalls_no_lease_on_a_guarded_file`, `a_rack_of_three_is_no_smaller_while_one_node_is_away`. The unit tests were not run without the fix.

**Cost.** Such a file keeps its dead bytes longer.
