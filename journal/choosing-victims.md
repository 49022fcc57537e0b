# The cost of choosing victims, and two things that were not what they seemed

Quiet figures are from a virtual machine with 32 AMD EPYC CPUs and Linux 6.18, with three racks side by side. `547c64a2` and this change took turns, three times each, on the same data. Every output was right.

## The regression that was none

One series had the JVM at 6.4x on `547c64a2` and at 10x on `396d2f9b`, in two runs of three, and SQLite at 5.8x and 6.7x. No commit between them changes what a job within its reservation fetches. The counts agree:

| At half size, one run each on a busy host | Misses, thousands | Fetched | Written |
|---|---|---|---|
| JVM, `547c64a2`; `396d2f9b` | 375; 377 | 6.0G; 6.1G | 4.7G; 4.7G |
| SQLite | 173; 171 | 2.2G; 2.1G | 1.1G; 1.1G |

| Quiet, at full size | `547c64a2` | With all later fixes, and the change below |
|---|---|---|
| JVM, seconds | 52.1, 47.2, 45.1 | 51.5, 43.1, 48.7 |
| Its misses, thousands | 1,307, 1,215, 1,231 | 1,200, 1,181, 1,185 |
| SQLite, seconds | 27.0, 26.1, 25.4 | 28.2, 26.7, 26.7 |
| Its misses, thousands | 340, 328, 339 | 335, 343, 338 |

So the old build shows the slow JVM too, at 7.5x to 8.7x. [Other runs](making-frames-count.md) of that job missed 730,000 to 830,000 times. We take it that its collector sizes the heap by the pauses that it measures, but have not shown that.
SQLite was 2 to 5% slower in each pair, with the same counts. That is not traced.

## The stalls of 40 ms are load control

In `sk-bench exchange`, over half of all waiting lay in some 400 stalls of about 40 ms, and four threads fetched fewer pages than one. We suspected a delayed acknowledgement.
But each thread's own part just fits the cache, so [load control](load-control.md) runs one at a time, and holds the others' faults for up to 100 ms. That is a gain:

| Thousands of pages a second, three threads on a busy host | Touched | Fetched |
|---|---|---|
| Scattered, with load control; without | 320; 139 | 157; 136 |
| Runs | 344; 194 | 169; 170 |

Without it, on the quiet machine, one thread and four both fetch about 200,000 scattered pages a second, as many in runs, and 200,000 to 340,000 dense ones. None of these moved that, in three runs each:

| Tried | Why we hoped for a gain |
|---|---|
| Prefetches and evictions start polling, as faults do | A stream that is prefetched faults once a region, which never starts it |
| Four or eight prefetches in flight on each lane, not two | A batch's round trip takes over 1 ms |
| Spare pollers that do not rest | They are roused only by an eviction or the watchdog |

We took a limit that ignores the number of threads to be the memory nodes, but [leaner nodes](leaner-memory-nodes.md) did not move it either. For scattered pages the pager's steps, about 14 µs each,
nearly fill the four CPUs. **What limits runs and dense pages is not known.** Racks that run side by side, as these did, are also a quarter slower than one alone.

## Ranking a region at a time

An eviction ranks 16 cached pages for each victim, under the lock of a shard that misses need too. It went page by page, through layers of iterators, with branches on each answer.

| Change | By itself |
|---|---|
| A region keeps a bitmap of its cached pages, and is ranked in one loop with no branch on the result | About 25 ns a page in a small program. A job's profile had 75 ns before, with its cache misses |
| A survey skips to its samples by counting bits, and selects its threshold with no sort | Not timed |
| The holder of a shard changes an outlook with plain stores | Not timed |
| A stretch of a forecast is fetched in the order of its addresses ([later, of its nodes first](asking-in-bulk.md)), and counts its refaults in one loop | Planning prefetches fell from 0.74 to 0.63 µs a page in sort, and from 0.58 to 0.49 in PageRank |

| Choosing, hashing and records, µs for each page fetched | Before | After |
|---|---|---|
| sort | 2.69, 2.33, 2.11 | 1.99, 2.04, 2.36 |
| matmul | 2.35, 2.51, 1.93 | 2.12, 1.69, 2.00 |
| SQLite | 2.78, 2.67, 2.57 | 2.44, 2.31, 2.44 |
| PageRank | 2.44, 2.38, 2.11 | 2.37, 1.96, 2.21 |
| JVM | 2.91, 2.82, 3.88 | 4.56, 2.28, 3.84 |

That is about 0.3 µs of 16, and **no job's time shows it.** We had expected 1 µs. An incremental build had misled us: it inlines nothing across modules, and made ranking look twice as dear as it is.
What is left of the 25 ns is one long chain of dependent instructions, and wider vectors took only 3 ns off it.
