# Who writes the second copy?

A dirty page may leave the cache only when two memory nodes hold it. The first design had the compute node write both.
But the compute monitor shares the job's four cores, and memory nodes have cores to spare.

## Options

| Option | The compute node sends | An acknowledgement takes |
|---|---|---|
| It writes both copies | Each page twice | One round trip |
| It writes the first, which passes it on | Each page once | Two |
| Erasure coding | 1.25 to 1.5 pages | Only reasoned about. A miss would need several nodes, and a small write a read of its stripe |

Both of the first two are in 1529205 (`SPLITKERNEL_TRIAL=both`), and d41cde6 keeps the chain. They were first tried in
836f246, but of those numbers only a commit message is left.

## Measured

One quiet host (AMD EPYC, virtual), one run each. `sk-bench transfer`, with no pager:

| | Chain | Both |
|---|---|---|
| Compute CPU seconds a GB, 2 MiB writes | 0.36 | 0.57 |
| The same, 64 scattered pages | 0.98 | 1.23 |
| 2 MiB writes, GB/s | 2.5 | 1.8 |
| One 2 MiB write acknowledged, median | 1.74 ms | 1.66 ms |

Six jobs of the mix with a cache of 50% and the pager of that day. The other three were left out for time.

| Slowdown (compute monitor's CPU seconds) | Chain | Both |
|---|---|---|
| sort | 1.96 (8.3) | 1.72 (5.2) |
| Polars | 1.57 (7.7) | 1.74 (8.2) |
| Matrix product | 4.29 (24.9) | 4.64 (28.9) |
| DuckDB | 4.27 (40.4) | 5.00 (50.0) |
| PageRank | 2.60 (19.0) | 2.67 (19.8) |
| JVM | 3.40 (37.3) | 3.68 (40.8) |
| Geometric mean | 2.82 | 2.97 |

Single runs on this host differ by 10% or more, so no one row proves much, and sort points the other way. But the chain
won five of six, and costs less without a pager too. The shorter path that writing both should give did not show on one
host, since the sender does its two sends one after the other. Across a slow network it would.

## Why the chain is also simpler

In the usual chain, each node logs what it has passed on, so that it can mend the chain when the next one fails. Here
the compute node holds every dirty page until it is acknowledged anyway, and if it dies nobody needs the pages. So its
log is the only one. A new map, a broken link and a damaged page all end in "send again", and sequence numbers weed out
the repeats. A node that is being filled is just one more link.

## A wrong guess

We made the oldest holder the head, since new nodes join a chain at its end. Nodes start one after another, so of three
the first took in two thirds of all writes, on one connection, and the last none. Since bc6f5f0 each pair's order
depends on the two names. 2 MiB writes went from 1.25 and 1.23 GB/s to 2.18 and 2.05, in interleaved runs of 1529205 with
lending and of that commit.
