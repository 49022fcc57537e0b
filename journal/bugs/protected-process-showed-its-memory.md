# A process that is not dumpable showed its memory and its addresses

**Found by** an independent test of the guards between users, by a model.

**How it showed.** A user ran another's program of mode 711, and found its contents in the file from `inspect --core`. And once a protected process was paged, the others in its job could read its `smaps`.

**Cause.** We read both as root, and asked no more.

**Fix.** `inspect --core` refuses a process that is not dumpable. Before it grants an `open` of `smaps`, and whenever it reads `stat`, the supervisor takes the reader's users and capabilities, so the kernel decides. A reader of `stat` at the same moment as the process itself may still be given the process's text, since they share a page cache.

**Test.** `a_process_that_is_not_dumpable_shows_nobody_its_addresses_or_its_memory`.

**Cost.** Reading another paged process's `stat` costs one more read of `/proc`. A process that has changed its user gives no live core file.
