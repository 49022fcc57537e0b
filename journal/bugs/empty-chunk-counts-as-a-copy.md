# An empty chunk file counted as a copy

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After a power loss, `fsync` confirmed files with one copy or none, and a job's `/tmp` was lost with the next disk. `status` showed all copies.

**Cause.** A chunk's length came from its file's. An empty file has no block to fail a checksum, so it passed for intact, and stores and repairs wrote nothing.

**Fix.** A copy is judged against the length in the request or the catalog, which now lists lengths to a starting node. An empty one is never intact, nor one whose pack ends in the middle of it. A node calls itself
ready only by a standing from its present life, and the scrub reads `/tmp`'s chunks too.

**Tests.** `a_chunk_whose_file_a_power_loss_left_empty_is_written_again`, `chunks_that_a_power_loss_left_empty_or_zeroed_are_repaired_before_status_shows_all_copies`.

**Cost.** The list of a node's chunks is a few bytes longer for each. The scrub writes out and reads chunks of `/tmp` that live long enough.
