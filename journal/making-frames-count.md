# Making every frame count

In replays, 12% more room had saved 18% of every job's cost. So we logged where a 25% cache goes, every 0.4 s of a real run.

| Share of the cache that holds the job's pages | While it misses at random | While it scans |
|---|---|---|
| PageRank, before | 92 to 94% | 83 to 90% |
| PageRank, with less headroom | 94 to 95% | |
| SQLite, with less headroom | 94 to 96% | 86 to 92% |
| JVM, with less headroom | 92 to 97% | |

So there never was 12% to win, except in scans, which gain least from room. The least headroom went from three scattered batches or a 64th of the cache to two or a 128th.
Halving the evictions' prepaid buffers was tried too. Busy jobs took the same buffers anyway, and faults that wait for room could then starve write-backs, so we left that.

## Real runs

Thousands of misses / pages fetched at 25%, one run each. The host was too busy for their times to mean anything.

| | JVM | SQLite | DuckDB | matmul |
|---|---|---|---|---|
| 1 page in 8 may leave | 785/3149; 777/3188 | 340/1165; 340/1201 | 149/1631 | 91/1925; 86/1906 |
| 1 in 20 | 759/3068 | 338/1151 | 148/1600 | 82/1735 |
| 1 in 20, and a quarter of the grace | 749/3024 | 337/1163 | 125/1358 | 88/1798 |
| A later build, 1 in 8 | 772/3145 | 346/1213 | 135/1757 | |
| **1 in 16,** and a sweep that waits | 730/2952 | | | |
| The same with footprints | 827/3546 | 338/1166 | 161/1648 | |

DuckDB's 1,358 did not repeat: two more runs with less grace gave 1,689 and 1,617. We chose 1 in 16, although the search for victims then has twice as many pages to rank.
A sweep that finds no victim was also made to wait for the batches in flight, and not to take any pages at all. It was not timed apart, PageRank fetched no less with it, and it could wait for long, so it was left out.

*Footprints* fill a whole region at the first miss, if the same instruction has lately gone on to use up the regions that it entered. They were meant for threads that share a scan, where PageRank gets
a third of its pages in small fills. PageRank and Polars missed 12 to 15% less and fetched the same, but the JVM fetched 20% more, so they were left out.
[The patch](making-frames-count.patch) has them, and clusters that are judged for each instruction.

## Replays

These are of six jobs at half size, recorded at 10% and replayed at 25%. Several recordings were cut off at 60 s. The cost is 23 µs a miss and 7 a page, as a geometric mean in seconds. A replay is chaotic, so 3% is noise.

| With 1 page in 16 eligible | Cost |
|---|---|
| Nothing else | 4.48 |
| Footprints, which the rows below have too | 4.51 |
| Footprints that need 55% of a region and not 75%; trials twice as long | 4.59; 4.65 |
| Strides may fill zeros that were guessed once and evicted | 4.62 |
| Clusters judged for each instruction | 4.43 |
| Clusters' bar at 0.45; at 0.15 | 4.53; 4.72 |
| Clusters of 8 pages; probes that last an eighth as long | 4.47; 4.51 |
| Extra headroom given back four times as fast | 4.58 |
| A quarter of the grace for scattered pages; nearly three times the grace for whole regions | 4.54; 4.43 |
| The learner prices a prefetched page at 0.5; looks twice as far | 4.66; 4.71 |
| 1 page in 32 eligible | 4.57 |

These settings only trade misses for pages. The JVM went from 115,000 misses and 750,000 pages to 185,000 and 408,000. **Policies that go by the past are on a plateau.**
