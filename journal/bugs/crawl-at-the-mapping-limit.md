# Calls crawled at the limit on mappings

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** At `vm.max_map_count`, 100 calls that take Linux under a millisecond took many seconds, and the job's other processes waited.

**Cause.** After each call that failed, the tracer read all of `maps` or `smaps`.

**Fix.** It [asks the kernel for only the range in question](../following-the-kernel.md#two-more-ways-to-wait). The same 100 calls take 5 ms.

**Test.** `calls_that_fail_at_the_limit_on_mappings_do_not_read_them_all`.

**Cost.** None.
