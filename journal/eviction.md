# Taking pages out, and finding which have changed

Every miss is also an eviction, on the job's own cores. A TLB shootdown costs 30 to 45 µs, and a write-protect fault 11
to 87, so neither may happen for each page.

## Taking them out

| Way | µs a scattered page, in an early trial | Verdict |
|---|---|---|
| Protect, copy and drop each page | 52 | |
| `UFFDIO_MOVE` each page out | 29 | Was used once a job might have pinned pages, since it refuses those. [Since removed](following-the-kernel.md#pinned-writes) |
| Protect one wide span, copy the victims, drop them in one call | 5.6 | Chosen. It costs 4 to 5 in the pager |
| `vmsplice`, drop, then read the pipe | 3.6 | Not built. It loses a store whenever the frame is replaced in between, and checking for that costs what it saves |

Stores to the rest of the span wait for about a millisecond. That is some 5% of a random job's time.

The span was first limited to 32 MiB of addresses. In a large job with a small cache that held only some 60 victims, so
it is now limited by the cached pages in it (`8507650`). With that, and spinning for the job's lock, 16 threads went from
56,000 to 75,000 misses a second.

We tried sparing the pages that stay (`aa23f8e`, removed in `b5b305f`): splitting a span round long stretches of them, and
letting a store to one go on at once. At a 25% cache on a quiet host, sort took 7.8x and 7.0x without, and 6.4x and 7.0x with.
DuckDB took 11.4x and 11.0x, against 10.7x and 11.1x. That is within the noise.

Protecting a span and lifting that again cost 100 ns for each page in it, and made up 30% of an eviction. So victims now come from
the stalest quarter of the cache and not the stalest eighth, which about halves the span. With a third (`SK_ELIG` at `2f4042f`, single runs on EPYC machines) the JVM
went from 47.8 and 50.7 s to 45.1 and 42.3, and SQLite from about 36 to 30. DuckDB fetched a quarter more in the same time, and xz,
which only just fits during its turns, went from 23.8 s to 30.0. So turns keep the eighth.

## Finding the changed ones

| Way | Verdict |
|---|---|
| Protect every page, and note its first store | A fault for each page: 426,000 for a matrix product in the trial |
| Asynchronous protection, and a scan | Only reasoned about. It cannot be mixed with the blocking kind, which eviction needs |
| Copy and hash every victim, and compare digests (`badc031`) | Chosen. A write-back needs the digest anyway. It also finds pages that were written and put back, as by reference counts |
| Also protect regions that seem only to be read, and drop those with no copy (`6f6e0ae`) | Removed in `76f0d8c`. A wrong guess costs one fault for the region |

We expected the last to save a fifth of a read-mostly job's paging. **We could not show that it saves anything.**

| Two runs each, `SK_CLEAN` at `8507650` | With | Without |
|---|---|---|
| sort at 40%, seconds | 11.6, 9.3 | 10.9, 11.7 |
| DuckDB at 40%, seconds | 19.4, 18.6 | 18.6, 17.4 |
| sort at 25%, thousands of misses served in 20 s | 790, 760 | 691, 795 |

Perhaps these jobs leave CPUs idle while they wait, so that eviction's CPU time is not what holds them up.

A review found that KSM drops a page's protection when it merges it, which would have lost a store. Jobs may now not ask
for merging (`5193ba5`).
