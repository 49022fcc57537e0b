# Two ways to hide a miss

[Replay](replaying-jobs.md) showed that no replacement policy would save many misses. So we tried to make those that remain cheaper. Both designs are in `63025a0`, and `511fb19` removes them.
Figures are seconds at a 25% cache, three runs each in a shuffled order, with four racks side by side on a 32-CPU EPYC virtual machine.

## Following pointers

For each faulting instruction, the pager learnt which word near the missed address pointed to the next miss: whole, compressed, scaled by eight, or within 4 GiB.
When a page arrived it fetched those targets too, up to eight deep, before it woke the thread. That saves the fault, about 14 µs of 35, and keeps the round trip.

| | Without | With | Thousands of faults without | With |
|---|---|---|---|---|
| `network` | 71, 87, 72 | 66, over 90, 65 | 3,629 to 4,210 | 2,113 and 2,196 |
| `phrases` | 70, 79, 67 | 72, 71, 69 | 2,631 to 2,708 | 2,488 to 2,525 |
| jvm | 61, 68, 52 | 58, 66, 58 | 1,581 to 1,657 | 1,542 to 1,604 |
| sqlite | 42, 50, 37 | 47, 56, 45 | 439 to 456 | 441 to 460 |
| pool | 56, 51, 56 | 55, 72, 48 | 562 to 2,240 | 668 to 1,875 |

It works: the Go program's faults halved, and so did those of `reports`. But no time fell beyond the noise, and SQLite lost in every run. There it followed 221,000 pointers and saved no
miss, so other prefetchers must have been bringing the same pages more cheaply. We had expected the JVM to gain most, and only one of its misses in twenty was behind a pointer in the page before.

## Fetching while the thread runs

In a long loop, [continuous runahead](looking-far-ahead.md) fetches a stretch while the thread sleeps, and then the thread runs while the pollers idle. A profile had a quarter of PageRank's CPUs idle, and
over a third of sort's. So we left a marker page out of each half stretch, and fetched the next while the thread went on, as Linux's read-ahead does.

| | Without | With |
|---|---|---|
| pagerank | 43, 56, 42 | 71, 54, 63 |
| sort | 36, 36, 35 | 35, 42, 31 |
| duckdb | 24, 32, 23 | 25, 28, 24 |

PageRank's faults rose from 118,000 to about 200,000, and its fetches by 8 to 34%. We think that a sleeping thread was what made eviction cheap: it meets no protected span, and needs no TLB shootdown.

## More buffers for write-back

Waiting faults take room as fast as it is made, so a small cache often had only the one buffer that is set aside, and wrote back a batch in each round trip. Seconds on 8-CPU virtual machines, alternately:

| Buffers set aside | One | Two | Four |
|---|---|---|---|
| Polars at 25% | 6.3, 6.4, 7.2 | 5.3, 6.2, 9.1 | 5.8, 5.2, 6.2 |
| matmul at 25% | 17.3, 15.2, 14.6 | 13.8, 16.8, 16.8 | 16.1, 16.5, 14.8 |
| PageRank at 50%, on a host that became disturbed | 7.8, 13.5, 20.7, 19.7 | 8.0, 8.0, 12.5, 12.3 | 6.9, 7.3, 9.5, 12.8 |

It gains nothing while memory nodes answer at once, and something when they do not. We took two, which the pool may have anyway.

## Not built

**Eviction with no protection.** Protecting and lifting sparse spans is a tenth of PageRank's time. `vmsplice` could hold the victims while they are dropped, but a store is lost if the kernel
replaces the page in between. It can: after a fork, after swapping, and when it splits a huge page and maps the zero page in its place. We could not rule all of those out.

**Skipping the fetch of a page that is about to be overwritten,** as a collector's new space is. Another thread may read it first.
