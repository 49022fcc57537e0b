# A scan of a hole that was being punched went over the cache

**Found by.** The cache's simulator.

**How it showed.** Seed 8000322 of the cache's simulator, with shared objects, ended 10 pages over its cache. The model was right.

**Cause.** A read that may hold up the dropping of pages takes room even if there is none, as an eviction would otherwise wait for the read that waits for it.
That was also so for the pages of a hole. An eviction is one batch long, but a hole can have any length, and a thread that read ahead of the drop went further over with each page.

**Fix.** Such a read waits for room like any other. No eviction waits for a hole, and the review of waiting requests makes the room.

**Test.** `a_scan_of_a_hole_that_is_being_punched_stays_within_the_cache`. 3,000 seeds around that one passed.

**Cost.** In a full cache, a punch can wait 20 ms for a thread that is reading its hole.
