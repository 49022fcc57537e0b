# A file's later writes took the room that its oldest needed

**Found by.** The test of [an earlier fix](compaction-steps-blocked-each-other.md), which still failed now and then.

**How it showed.** A job overwrote a file that took 78% of the rack, a storage node was killed, and the job got `ENOSPC`. It did so in 1 run of 15.

**Cause.** We first blamed a timer, because compaction stopped a second after the kill. But the disks of a failed run showed that it had finished its work. They held over 20 MiB of the writer's own uncommitted chunks.
A file's batches are stored all at once and committed in order. Whenever compaction freed room, any waiting batch could take it. If the oldest kept losing, none could be committed, so no more bytes died.
On a rack that is known to be nearly full, each `write` waits for its commit. So this takes a burst that begins before the node has heard.

**Fix.** If a batch is refused while others wait, and some of them overwrite the file, the later chunks are given up. Each batch is then stored only when it is the oldest, until the file has none left (`commit/uploads.rs`).
A disk that refuses a chunk sweeps four times as often, so that this room is soon back.

The timer was a flaw too: a step of compaction that took over 2 s counted as no progress. Writers now wait while a step is under way, unless the last one has failed.

**Test.** `a_file_that_takes_most_of_the_rack_can_be_overwritten_while_a_storage_node_fails`, which is no longer ignored, and `writers_wait_for_a_slow_step_unless_the_last_one_has_failed`.
The first is a race. With one early upload delayed by 1.5 s in a patched build, 2 runs of 3 gave `ENOSPC` without the fallback. With it none of 6 did, and 3 took about 5 s longer.

**Cost.** Such a writer stalls for about 6 s before it falls back. An overwrite that really does not fit is refused up to 4 s later than before.
