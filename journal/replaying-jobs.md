# Replaying jobs

The pager had a dozen heuristics, each tuned by single runs of nine programs. On our machines one build's time varies by 20% or more, so we could not tell which paid.

## What to record

| Option | Verdict |
|---|---|
| The events of an ordinary run | They hide every use of what was prefetched, so they can replay only the same policy |
| Snapshots of what was touched, as for [the floor](the-floor.md) | No order within 25 ms, and no repeats |
| Every access, under an emulator | Only reasoned about. Hours for the matrix product |
| **The misses of a small first-in, first-out cache with no prefetch** | Chosen. It is our own pager with its heuristics off |

Runahead stays on, or PageRank would take an hour, and what it finds is recorded as such. A store is known from the digest when its page leaves.
We recorded fifteen jobs at 10% (SQLite at 14%, PageRank at 17%). That took 35 to 260 s each, and gave 40 to 200 MB. We cut `xz`, `network`, `phrases` and `join` off at 200 s.
A replay of one takes up to 25 s.

## How well it predicts

At 25%, against one real run each with load control and continuous runahead off, on noisy 8-CPU virtual machines:

| | Thousands of misses: replay | Real | GiB fetched: replay | Real | Slowdown: replay | Real |
|---|---|---|---|---|---|---|
| sort | 128 | 61 | 16.1 | 15.7 | 3.7 | 5.2 |
| polars | 26 | 26 | 2.7 | 3.3 | 1.5 | 2.0 |
| matmul | 115 | 103 | 9.8 | 9.1 | 2.9 | 4.7 |
| duckdb | 131 | 231 | 6.5 | 7.3 | 5.3 | 8.1 |
| sqlite | 418 | 475 | 5.0 | 5.3 | 3.7 | 4.1 |
| pagerank | 139 | 66 | 14.9 | 24.7 | 10.3 | 24.6 |
| jvm | 1,132 | 1,340 | 16.6 | 17.4 | 4.7 | 8.2 |
| pool | 2,036 | 1,983 | 11.6 | 10.1 | 7.4 | 8.8 |
| network | 4,378 | 4,368 | 21.0 | 18.5 | 16.8 | 19.4 |
| phrases | 1,998 | 2,645 | 15.8 | 16.7 | 7.1 | 12.0 |
| align | 4,704 | 4,635 | 39.4 | 39.6 | 15.9 | 17.5 |
| reports | 1,963 | 1,940 | 19.7 | 19.9 | 14.9 | 29.5 |
| build | 402 | 392 | 3.4 | 3.0 | 3.0 | 5.2 |

Bytes are within 20% for all but PageRank, whose recording cache was too near the replayed one. Misses are wrong by up to twice where runahead does the fetching.
Times are always too low: the prices are those of a quiet machine, and no thread waits for a lock or for room. So it ranks policies, and does not give the main number.

## Each heuristic, switched off

The change in replayed time, over fifteen jobs at 25% and 50%:

| Without | Worst | Best | Verdict |
|---|---|---|---|
| Runahead | sort +340%, PageRank +243% | SQLite -3% | Kept |
| Strides | matmul +138% | -1% | Kept |
| Clusters | xz +41%, JVM +14% | `network` -29% | Kept, and mended below |
| Streams | sort +31%, Polars +15% | `join` -6% | Kept |
| Companions | SQLite +29%, `align` +20% | matmul -3% | Kept |
| Reuse scores | `align` +27%, xz +23% | PageRank -2% | Kept |
| Sibling copies | pool +14% | 0 | Kept |
| Clean pages | sort +6%, `align` +4% | sort -2% | Kept |
| First touches | `build` +2% | -3% | Kept. It is for caches that fit, where real runs without it took 1.6 to 11 times the faults |
| Keeping a fixed part of a loop | matmul +2%, or +6% in a later replay | sort -4%, JVM -3% | **Deleted,** [perhaps wrongly](against-the-old-pager.md#after-two-more-changes) |

Runahead's row leaves out the first replays at 50%, which charged for whole recorded episodes that a real thread would never have begun.

Three cannot be replayed, and were switched off in real runs. Without load control the pool at 50% took 35 and 37 s instead of 14, and xz at 25% did not end in 150 s instead of 27.
Without continuous runahead PageRank at 25% took 100 s instead of 42 to 48. [The meter](metering-copies.md) has its own page.

The everyday jobs were recorded later at 12%, and the large ones at 14% and a twentieth of their size, on four CPUs. Four of those eight were cut off at 200 s. Their replays have not been compared with real runs.

| Without | Worst | Best |
|---|---|---|
| Runahead | PostgreSQL +41%, `warehouse` +25% | -2% |
| Clusters | `warehouse` +20%, Spark +10% | `corpus` -12% |
| Reuse scores | Dask +17%, `warehouse` +11% | -1% |
| Streams | pandas +15%, LightGBM +14% | 0 |
| First touches | PostgreSQL +5% | -2% |
| Strides, companions, clean pages, sibling copies | +2% | -2% |

So the last four pay only in the other groups, and cost these nothing. These rows are from before the fix below.

## What it found

1. **A job that nearly fitted fetched a whole region at each miss.** "Fits" compared the job with the limit, and not with the 95% of it that pages can have.
   Every job passes through that band as it grows, and some stay there. A test job at 101% fetched 5.3 million pages, and now fewer than 40,000.
2. **A finished walk down a column lived on random misses.** It had grown so wide that one in a hundred fell on it. The pool fetched 16.0 GiB, and now 12.0.
3. **Clusters looked right when any page would have.** In a job that nearly fits, every absent page is soon wanted, and so is the one that it pushes out.
   A neighbour must now be likelier than that. `network` at 50% went from 6.4x to 5.2x, and the other 29 cases moved by 4% or less, but for PageRank at 50% (+8%).
   We first deleted this, having tried it on six jobs only.
4. **Then we lost that fix by accident.** Removing pointer following also removed the line that says which page was missed, so the chance of a refault was always zero. No test noticed.
   Timed runs showed `network` fetching 13 to 19 GB at 50%, where the old pager fetched 6, and doubling the chance's weight in replay changed nothing at all. With the line back, replay has `network` and `corpus`
   fetch 45% less or better at 50%, and take 6 and 10% less time. `warehouse` and xz take 4% more at 25%. A shorter life for probes, or a higher threshold, did no better.

## What it says of the target

Replacement hardly matters, and capacity does. Thousands of pages fetched on demand by simple policies, at 25%:

| | First in, first out | By frequency of misses | By frequency of all uses | The first, with 12% less room | Knowing the future |
|---|---|---|---|---|---|
| jvm | 2,140 | 2,045 | 1,808 | 2,873 | 567 |
| pool | 3,359 | 2,772 | 2,531 | 3,760 | 1,230 |
| phrases | 3,494 | 3,095 | 2,856 | 3,936 | 1,319 |
| sort | 4,076 | 3,724 | 3,439 | 5,115 | 1,184 |

We fetch three to seven times what the ideal policy does, but no policy that goes by the past comes near it, even with access bits. Only runahead sees the future.
Pages had 88 to 96% of the cache, so we gave buffers less (2% where they had up to 7%). In three runs each, that took the medians of the JVM, the pool, `phrases` and `network`
down by 7 to 14%, and raised PageRank's by 16% and SQLite's by under 1%, on a host whose runs differ by as much. Misses fell by 1 to 5%.
