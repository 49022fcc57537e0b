# Moved pages were charged for each process

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job that used 110M was killed for outgrowing 256M, once three forked children had moved the buffer that they shared, as `realloc` does.

**Cause.** The recount of stored pages compared relatives only at equal addresses. A moved page keeps its number and its version, and the memory nodes keep it once.

**Fix.** If any process has moved memory, the recount also compares versions by number, across shards. It runs once more when a job is down to one process, which nobody would recount otherwise.

**Test.** `a_buffer_that_forked_children_have_moved_is_charged_once`.

**Cost.** Such a job's recounts hold all shards at once, rather than one at a time. Those that sample its peak still take a fiftieth of the time at most.
