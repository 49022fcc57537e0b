# Forecasts

[Compiled slices](compiling-slices.md) gained little, because looking pages up and reading the program's tables then cost more than the steps had. And [stamps in the future](looking-far-ahead.md#how-a-page-is-kept) guessed when a thread would
get to a page, so a wrong guess clogged the cache. We rebuilt both, and [the manual](../docs/internals/runahead.md#continuous-runahead) has the design.

All figures are at 25% unless marked, from a host so busy that one build's time varied twofold. **Trust the pages more than the seconds.**

| Seconds, and millions of pages fetched | Before | After |
|---|---|---|
| PageRank, one after the other | 41.3, 4.76 | 23.9, 3.53 |
| Its other runs | 30.9 to 61.6, 4.5 to 4.7 | 22.4 to 38.0, 3.5 to 3.7 |
| Sort, one after the other | 43.2, 4.10 | 20.6, 2.13 |
| Its other runs | 31.5 to 57.9, 2.9 to 3.9 | 20.4 to 25.1, 2.8 to 3.3 |
| DuckDB | 22.0, 1.85 | 19.6 to 23.8, 1.6 to 1.9 |
| PageRank at 50%, once | 5.9, 0.61 | 5.9, 0.67 |
| Sort at 50%, once | 8.9, 0.26 | 7.3, 0.29 |

The hard and everyday groups have not been timed with this change.

## What each change gained

| Change | Before | After |
|---|---|---|
| Look-ups in lock-free bitmaps, for each use | 80 to 250 ns | About 20 ns |
| The agent prefetches the words of its `writev`, for each word in a small program | 100 ns | 30 ns |
| The same in PageRank, with the messages | 140 ns | 80 to 100 ns |
| Columns of plain words, loops for the commonest operations, folded additions and more slices that compile, for each use in sort | 250 ns | 70 to 100 ns |
| All of those, with forecasts: PageRank's pages | 4.70 million | 4.08 million |
| Finding a thread again after lost markers, fetching pages that had lacked room, half the spare pages, less headroom (not timed apart) | 4.08 million | 3.49 million |
| Episodes hand over to a compiled loop after 64 pages, and a loop that also fills an output buffer compiles: sort's seconds in episodes | 3.7 | 1.4 to 2.4 |

Plain loads in the agent would take 19 ns a word. But an `mprotect` could then kill it, and a prefetch never faults.

## What went wrong

1. **Predictions died in bursts of stray misses.** We blamed the eviction of whole regions of the table, and sparing those changed nothing. The cause was that a thread beyond its markers was looked for among the *absent* pages, and its own miss had just claimed the page.
2. **A merge's strands died one at a time.** A side whose pages were all cached ran out of credit, and the other then took the blame for its misses. Now they share one account.
3. **Looking beyond a loop's end made sort worse,** from 2.8 to 3.3 million pages, though that is within its range. Its merges last only 20,000 to 160,000 uses. So a shared counter now marks a *horizon*, and a use that has been passed counts as recent.
4. **Tighter settings lost.** With 1.5% of the cache spare and stretches of half the length, PageRank fetched 3.8 million pages and missed half as often again.
5. **A remembered lead could stick.** A loop with hardly any misses left a lead of 860,000 uses. The next loop then had the whole cache awaited, and died before it was half that far ahead, which was when a lead could shrink. Now it also shrinks once half the cache is awaited.
6. **DuckDB's episodes got no cheaper** with lock-free look-ups: 230 µs each, against 190. They last for one vector of 2,048 rows, and its profile is flat. Look-ups are 2% of it, and evaluating 1%.

## What bounds PageRank

Its graph is built with 40 million stores to 45,000 pages, behind a cache of 32,200. We ran Belady's policy on stores with the same distribution:

| Frames | 27,000 | 28,000 | 29,000 | 30,000 | 31,000 | 32,000 |
|---|---|---|---|---|---|---|
| Millions of misses | 2.48 | 2.09 | 1.73 | 1.39 | 1.09 | 0.81 |

The job's pages have 30,400 frames. About 1,300 of those hold what has been fetched ahead or has just been passed, and 1,000 to 2,000 are left for eviction to choose from. It fetches 2.4 million pages in that loop, and so
stands where Belady's policy would with 27,000 frames. Its twenty iterations stream 1.1 million more, where any policy needs about 0.9.

In a run of 23.9 s, the pager's steps took 60 of the four CPUs' 96 s, and the job 17. Runahead was 12 s of the 60, its waits included. **So PageRank is bound by the CPU time of moving 3.5 million pages,** and no policy could save more than about a third of those.

## What bounds sort, and why it is bimodal

Its three levels of merging use 15 million lines, scattered over 67,000 pages, behind a cache of 44,800. A run of 20.4 s had 43 s of steps, 7 of them in runahead, and 18 of the job's own. The last level runs on one thread.

Sort schedules its merges by what is ready. The logs of runs that fetched over 3 million pages show the seven merges taking turns in loops of 20,000 to 160,000 uses. That is shorter than the lead
that Belady's policy needs, which is about 130,000, and each turn wants other pages. Which merge runs next is decided by a priority queue, beyond what a slice can see.
If threads finish their first phase one after another, as under load control, the lower merges can run alone, and each fits the cache. We take that to be the runs of 2.1 to 2.7 million pages. It is inferred from sort's
scheduling, and no run forced it. Load control compares the present rates of work, so it cannot see that later gain.

## The nine jobs afterwards

These are three alternating runs at a 25% cache on a quiet machine, with seed 90417. They include all other changes to paging since `ee1418c`.

| | `ee1418c` | `012211b` |
|---|---|---|
| sort | 8.47, 5.63, 5.71 | 5.55, 3.95, 5.93 |
| polars | 1.58, 2.13, 1.83 | 2.47, 1.85, 1.76 |
| matmul | 7.64, 7.03, 6.59 | 3.41, 4.86, 3.90 |
| xz | 3.43, 2.88, 4.41 | 3.30, 2.74, 3.73 |
| duckdb | 5.19, 5.83, 6.63 | 5.67, 3.93, 6.00 |
| sqlite | 8.09, 7.05, 7.67 | 5.79, 6.07, 5.51 |
| pagerank | 11.71, 9.53, 14.56 | 4.80, 5.35, 6.86 |
| jvm | 13.44, 8.94, 8.79 | 7.22, 6.97, 6.42 |
| pool | 12.79, 11.50, 15.64 | 8.04, 7.82, 8.54 |
| Geometric mean | 6.77, 5.98, 6.80 | 4.82, 4.44, 4.98 |
