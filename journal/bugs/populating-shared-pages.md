# A child that populated shared pages exceeded the cache

**Found by.** `a_worker_that_copies_with_no_fault_stays_within_the_cache`, once, on a loaded machine.

**How it showed.** A worker called `MADV_POPULATE_WRITE` on its parent's 192 MiB, and the two then held 384 MiB with a cache of 320.

**Cause.** Reading showed two, and we do not know which it was.

- Such a call was charged to the meter only if some pages were discounted. If a census had protected them all, none was. Each of its faults then found room and lifted a region's protection, and the meter saw none of the copies.
- A child that had no agent yet waited for no room, and the scan that would give it one cannot interrupt the call.

**Fix.** The call is always charged, and a child gets its agent before it. We could not make the test fail again, with or without that.
