# How much to fetch at a miss

A page in a large transfer costs a sixth of one that is missed alone. A wrong guess costs that sixth, and pushes out a
page that was of use. There are no access bits, so nothing says afterwards whether a guess was used.

Times are seconds at a 50% cache. They are single runs on a busy host, where two runs of one build differ by up to 25%.

## Fixed or adaptive

| Seconds (MiB fetched) | sort | Polars | matrix | DuckDB | JVM |
|---|---|---|---|---|---|
| Always 4 KiB | 9.3 (1,134) | 6.5 (407) | 7.7 (1,072) | 14.1 (2,054) | 10.5 (950) |
| Always 64 KiB | 7.5 (1,098) | 5.0 (425) | 9.9 (7,868) | 8.8 (1,991) | 9.1 (2,149) |
| Always 2 MiB | 6.5 (1,685) | 7.9 (1,471) | 7.5 (8,024) | 20.3 (14,149) | 14.4 (4,806) |
| Adaptive, with gambles (`8507650`) | 6.3 (1,800) | 5.4 (784) | 6.6 (4,075) | 10.7 (4,121) | 10.4 (3,643) |
| The same with no huge pages | 8.1 | 6.5 | 6.9 | 14.4 | 12.4 |
| Adaptive, with clusters (`80d262e`), kept | 7.2 (1,599) | 5.3 (792) | 5.5 (1,871) | 9.2 (3,042) | 9.7 (1,576) |

The fixed sizes are `SK_FIXED` at `8507650`, and `6050518` removed them. This table was a surprise: plain 64 KiB beat our
adaptive scheme on three jobs of five. It loses where the cache is tight, though. At 25%, DuckDB had fetched 82 GB with it
when we stopped it at 70 s, and finished in 64 s with clusters. On recorded traces it makes the matrix product four times
as slow, and sort and xz nearly twice. So we kept adapting, and taught the scheme what 64 KiB knew.

## The guesses, in the order that we made them

1. **Fetch more when the neighbours are cached** (`badc031`, `8846a67`). Wrong: pages that were fetched and never used
   look just like a stream. At 25% the matrix product fetched 46 GB and did not finish. Since `0ccad1d` a guess grows only
   when the *next miss* shows that the last guess was used.
2. **Streams,** known by the page that they will miss next. Long ones are prefetched as huge pages, which wait in a
   staging area so that their first touch tells us how far the stream has come. Windows first tripled. Doubling wastes
   less at the end of each block, and cut DuckDB's replayed cost by a third.
3. **Strides.** Three equal gaps started a walk, which a tiled kernel seldom gives: its misses go +12, +35, -82, +47.
   Keeping a thread's stride from one walk to the next (`91031e2`) took the replayed matrix product at 25% from 627,000
   misses and 15.7 GB to 98,000 and 9.7 GB.
4. **Gambles:** fetch all of a region whose misses come thick, leaving out two pages to see if it paid. They were
   removed in `80d262e`. Once clusters existed, five jobs of six were faster without them.
5. **Clusters,** kept: fetch the 16 pages around a miss while a quarter of such neighbours are soon wanted. One neighbour
   of every eighth miss is left out to measure that.
6. **Streams of whole regions,** for threads that share a scan (`53e5bfb`, removed in `3828bd8`). It did nothing for
   PageRank, and nearly doubled what the matrix product fetched.
7. **Following pointers** (`ee5f01c`, removed in `398cf6a`). A sort's misses are random, but their addresses lie side by
   side in an array before they are used. So search the cache for a thread's last faulting addresses, and fetch what the
   following words point to, 32 pages at a time. It found the arrays and followed them. But a search took 60 to 150 ms, a
   third of them failed, and threads moved to another array sooner than we could find it. In 45 s at 25%, neither sort nor
   DuckDB got further than without it. With the thread's registers in place of a search, [it won](scouts.md).
8. **Companions,** kept. A plot of SQLite's misses looked random, but a third of them were one page below the last: its
   records straddle pages. Each instruction now learns which neighbours are missed straight after it. SQLite at 25% went
   from 678,000 misses and 31 s to 445,000 and 26 s, and the other jobs did not change.
9. **Controls for clusters.** When a whole heap is probed at random, any page is soon wanted, so clusters always seem to pay.
   We compared them with absent pages far away. The JVM then fetched 12.6 GB instead of 18, took a third more misses, and
   needed the same 34 s. It was not committed.

### Two later corrections

**Streams that chance kept alive.** A picture of the pool's fills showed long scans right across a heap that it probes at random. A
long stream accepts a miss up to 511 pages from its frontier, and among thousands of random misses one always comes. Now it is
dropped unless the odds against that are 16 to 1. A unit test shows the waste gone, but the pool's time did not change:
a page fetched at random is about as useful to it as the one that it pushes out.

**Clusters must be wanted 38% of the time,** not 25%, since each neighbour also has to be evicted. With 45% the JVM fetched 13 GB instead
of 19 and took 47.2 and 43.0 s against 47.8 and 50.7. SQLite lost about 5%, so we stopped short of that (`SK_WORTH` at `2f4042f`).

## First touches

A first touch in a large mapping gets a whole huge page while there is room, as with transparent huge pages. That makes
Polars and DuckDB about 15 to 20% larger, and xz 30%. Under pressure the same zeros were filled, evicted and filled again,
so a page that was once evicted untouched now comes back alone.

That was not enough, which we saw only when we plotted every fill by address and time. At 25%, DuckDB filled 4.1 million
pages with zeros, seven times its size. It appends slowly to hundreds of partitions. Each looked like a stream, whose window
was meant to last a quarter of the cache, while hot pages left cold ones as little as a sixtieth. Now windows shrink by how long
cold pages really stay, and a stream of first touches starts at 16 pages instead of 64. DuckDB went from 35 s and 17 GB
fetched to 21 s and 9.6 GB (8-CPU EPYC machines, single runs).
