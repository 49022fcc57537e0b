# A read that failed for a moment cost copies

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading, and then in tests. 1. A pack that could not be read at a start was deleted seconds later. 2. Storage nodes that were out of descriptors
called every chunk that was asked for damaged, and the reader got `EIO`.

**Cause.** 1: the pack had no chunks in the index, so compaction took it for empty. 2: any failed read counted as damage.

**Fix.** 1: such a pack is not compacted until a start has read it all. 2: a lack of descriptors or memory makes a node say that it is not ready, so the reader asks again.

**Tests.** `a_pack_that_could_not_be_read_at_one_start_is_still_there_at_the_next`, `storage_nodes_that_run_out_of_descriptors_keep_running_and_call_no_copy_damaged`.

**Cost.** A pack with a bad sector keeps its 8 MiB.
