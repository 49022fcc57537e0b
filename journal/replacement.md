# Which pages leave

Our kernels give no access bits, so all that we see of a page is when it is missed. Real runs were too slow and too noisy
to tune on. So we recorded every miss of the nine jobs behind a cache of 8 to 22%, and replayed that through the real
policy code with a price on each operation (`074cda8`, removed in `6050518`). All traces but the matrix product's were
cut off at 150 s, so they compare policies and do not predict times.

## Heat

A page that comes back soon after its eviction gains *heat*, and each degree doubles how long it may stay.

| Thousands of misses, 4 KiB at a time | First in, first out | Heat, kept | Least recently used, given access bits |
|---|---|---|---|
| Matrix product, 50% | 444 | 287 | 165 |
| Matrix product, 25% | 1,732 | 1,511 | 1,589 |
| DuckDB, 25% | 948 | 608 | 426 |
| Python pool, 25% | 3,379 | 2,763 | 2,785 |

We had thought the lack of access bits our main handicap. It is not: giving them to the whole policy lowered the replayed
mean by only 8%. Nor did any constant matter: sweeps of ten of them moved it by 7% at most.

## Loops

A loop that is larger than the cache gets no hit from keeping the newest pages. So from its second time round, a fixed
choice of its regions is kept and the rest pass through (`9ebb07b`).

| Seconds (MiB fetched) at 50%, single runs on a busy host, `8507650` | sort | matrix | DuckDB | JVM | PageRank |
|---|---|---|---|---|---|
| First in, first out (`SK_HEAT=0`) | 9.2 (2,686) | 7.7 (3,435) | 15.1 (5,905) | 11.7 (2,942) | 11.1 (6,007) |
| Heat for every page (`SK_LOOP=0`) | 8.0 (1,684) | 6.4 (3,178) | 12.1 (3,985) | 10.6 (2,263) | 8.8 (3,814) |
| Heat, and a fixed part of loops, kept | 6.5 (1,637) | 6.9 (3,899) | 13.5 (4,059) | 10.2 (1,773) | 8.9 (3,420) |

Heat clearly wins. The rule for loops is within the noise here, and the matrix product fetches more with it.

It did far more harm at 25%, where the matrix product comes back to each page for its next few columns. Keeping some of its
regions pushed out the rest too early: 9.5 GB and 10.1 s, against 6.9 GB and 8.1 s. PageRank at 50% does gain, 3.9 GB against 4.6.
So the rule then held for scans, and not for strides. [Replay](replaying-jobs.md) later found no gain from it, and it was deleted.

## What else did not help

These were tried on real runs, on 8-CPU EPYC machines, and not committed. Blending a page's heat with its region's average
should have kept SQLite's index, and raised its misses from 665,000 to 823,000 (with steeper degrees of heat, which alone gave
730,000). Slower warming, flatter degrees and a longer stay for kept loops were all within the noise. So was a time of grace
before a page starts to age, but we kept a short one, so that what a scout fetches lasts until it is used.

## Whole regions

The rule for loops first made PageRank twice as slow, since regions left page by page and could not return as huge pages.
So a region that was filled in bulk leaves in one piece (`2994fcc`). Doing that to gambled regions too threw out their hot
pages, and doubled DuckDB's time. Now only streams make a region whole.

## The cache that paging itself takes

Buffers and free room took 16% of a cache of 150 MiB, and a job that misses at random pays for each page of that. Buffers
are now made when needed and freed when idle, and the free room grows only when a fault has found none (`074cda8`). The
replayed mean of six jobs fell from 4.04 to 3.40, more than for any change of policy.
