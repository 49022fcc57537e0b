# Learning what to evict

[Reuse scores](replacement.md) know one thing: a page that came back soon may stay longer. They cannot tell that a collector's young space is dead until the next cycle, or that a loop's oldest pages are its next.
A study on recordings had shown that a network of 48 inputs, trained while the job runs, fetches about 23% less, but takes 3 to 7 µs a page, which is all that it saves. We looked for the cheapest model that keeps most of that.

## The design

A page is ranked by its *hit density*: what its absence would cost, for each unit of time that it holds a frame. A miss costs 1, a prefetched page 0.3 and a page of a whole region 0.12.
One victim in eight or fewer is kept as a sample, and a fill notes its return with one load and no lock. The sweep fits a Poisson regression to the samples, and a page that is still away counts for the time that it has been.
The model has eight small features, each of which picks a row of 16 weights. It starts out ranking as the reuse scores do, and a few pages are evicted regardless, so that it can learn what it overrates.
It needs 24 bytes for each region and about 150 KiB for each job that evicts, and nothing for each page.

## Choosing the model

These are replays with no prefetch but runahead's, of jobs at 0.4 of their size, recorded at 10% and replayed at 25%. The cost is 23 µs a miss and 7 a page, as a geometric mean in seconds. "1 in 8" is the share of the cache that may leave.

| | JVM, SQLite | Those, DuckDB, matmul and `network` |
|---|---|---|
| Reuse scores, 1 in 4 | 7.60 | 16.6 |
| Reuse scores, 1 in 16 | 7.38 | 16.1 |
| The large network, 1 in 8 | 5.93 | 12.8 |
| Rows of weights for the page, its 64 KiB block and its region, 1 in 8 | 6.28 | 13.8 |
| Without the block | 6.35 | 13.9 |
| Without the region | 6.51 | |
| Without either | 6.88 | |
| No hidden layer | 6.43 | |
| With more history for each page, and the instruction | 6.23 | 13.6 |
| Three horizons instead of one | 6.33 | |
| 1 in 4; 1 in 16 | 6.90; 6.01 | |

On six jobs the two neighbours' states gave another 2% (10% of the matrix product's pages), and cost no memory. More history for each page gave as much, and was left out for its memory.

Through the real cache and its prefetchers, in thousands of misses / pages fetched:

| | JVM | DuckDB | matmul | SQLite | Polars | Cost |
|---|---|---|---|---|---|---|
| Reuse scores, 1 in 4 | 322/1429 | 254/1853 | 107/1696 | 29/174 | 15/261 | 7.19 |
| Reuse scores, 1 in 12 | 323/1209 | 279/1620 | 100/1686 | 21/159 | 14/251 | 6.67 |
| Learnt, 1 in 12 | 266/1150 | 210/1644 | 49/941 | 16/139 | 15/236 | 5.44 |
| Learnt, 1 in 24 | 259/1079 | 212/1590 | 45/906 | 16/133 | 17/256 | 5.38 |

A doubled learning rate, a quarter of the grace, a fixed life for streams' pages and a higher bar for clusters each moved the cost by under 2%. Halving a prefetched page's cost lost 4%.

## Real runs

Recordings flatter it, as they hide reuse within their own cache. One run each at 25% and full size, on a busy host: seconds, and thousands of misses / pages.

| | Reuse scores, 1 in 4 | Learnt, 1 in 12 |
|---|---|---|
| JVM | 44.8, 1317/4450 | 42.7, 1154/4099 |
| DuckDB | 22.6, 186/1901 | 23.5, 172/1743 |
| SQLite | 29.4, 456/1299 | 26.5, 349/1203 |
| matmul | 16.7, 104/2432 | 12.3, 88/1587 |
| sort | 31.7, 58/2618 | 32.3, 112/2411 |

Sparse victims take back part of the gain, since write-protecting their span costs twice as much at 1 in 12 as at 1 in 4. So we chose 1 in 8. That was before eviction by held frames, with which a smaller share may pay.
Sort's misses [vary twofold](compiling-slices.md#what-we-learnt) with the model or without it.

## Other jobs and sizes

Replays without strides, in thousands of misses / pages. Nothing was tuned on `phrases`, or at 50%.

| | `phrases` | `network` | pool |
|---|---|---|---|
| 25%, reuse scores, 1 in 4 | 1007/1791 | 1836/2031 | 1156/1381 |
| 25%, learnt, 1 in 8 | 834/1555 | 1653/1829 | 1013/1065 |
| 50%, reuse scores, 1 in 4 | 277/729 | 447/598 | 706/663 |
| 50%, learnt, 1 in 8 | 235/720 | 367/452 | 651/542 |

Single real runs of the model alone, both with 1 in 8 and held frames:

| | `--without hit-density` | With it |
|---|---|---|
| matmul, 50% | 5.4, 52/531 | 6.1, 32/410 |
| SQLite, 50% | 14.1, 213/625 | 15.3, 195/590 |
| JVM, 50% | 11.6, 81/580 | 11.5, 73/586 |
| pool, 50% | 11.7, 5/483 | 12.6, 5/461 |
| xz, 25% | 21.3, 73/350 | 19.3, 47/253; and 22.0, 62/338 |
| `build`, 25%, half size | 11.6, 34/369 | 10.7, 32/351 |
| `join`, 25%, half size | Stopped at 70 s | Stopped at 70 s |

Three of the four jobs at 50% took 7 to 13% longer, with no more misses, so we repeated two while a test suite loaded every CPU. In seconds:

| At 50% | matmul: without; with | SQLite: without; with |
|---|---|---|
| One after the other, with the model in the middle two | 7.7, 7.2; 10.8, 12.5 | 34.6, 20.7; over 70, 54.6 |
| Side by side, so under much the same load | 16.9, 15.3; 14.4, 14.6 | 52.7, 40.9; 49.2, 39.5 |

So the load probably made the first row, but **the times at 50% need a quiet machine.** Ranking took about 0.4 µs a victim in replay, and holds a shard's lock meanwhile. The everyday and large groups have not been run.
