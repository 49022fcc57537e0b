# A compressed tier inside the cache

For a job that misses at random, a cache that held more would be worth more than any policy. So we gave 30% of the cache
to evicted pages, compressed with LZ4 and found by their digests (`c515a24`, removed in `6050518`). Pages that shrank by
less than a quarter were not kept.

| At 50%, single runs on a busy host | Seconds without | With | Thousands of fetches without | With | Thousands of faults without | With |
|---|---|---|---|---|---|---|
| sort | 6.3 | Over 30 | 3 | 149 | 4 | 571 |
| Polars | 5.4 | 10.4 | 9 | 11 | 13 | 28 |
| Matrix product | 6.6 | 8.9 | 65 | 87 | 68 | 113 |
| DuckDB | 10.7 | 28.1 | 96 | 259 | 116 | 658 |
| SQLite | 14.8 | 27.4 | 292 | 428 | 298 | 444 |
| PageRank | 8.1 | Over 30 | 13 | 88 | 19 | 530 |
| JVM | 10.4 | 26.8 | 126 | 41 | 134 | 424 |
| Python pool | 29.7 | Over 30 | 1,658 | 406 | 1,789 | 1,836 |

It lost on every job. The heaps of the JVM and of Python do compress, and their fetches fell by two thirds or more. But a
fetch is only a third of a miss. The fault, the install and the eviction remain, and now there are more of them, because
the part of the cache that a program can touch without a fault has shrunk. Several jobs fell off a cliff when their hot
data no longer fitted in that part.

The tier was simple, with a fixed size and one lock. One that sized itself would choose zero for most of these jobs. On a
network several times slower than loopback the answer could change for managed heaps.

Compression [on the wire](moving-pages.md) lost too.
