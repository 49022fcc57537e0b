# What it costs to move a page

The compute monitor shares the job's cores, so what counts is its CPU time for each page, then the wait for one miss.
A profile of `sk-bench transfer` showed three costs of about the same size for a sender: the copy into the socket, the
kernel clearing the socket's pages just before that, and waking the receiver's CPU. On loopback the sender pays for all.

The variants are in 1529205, behind `SPLITKERNEL_TRIAL`, and d41cde6 keeps the winners. Figures are from one quiet host
(AMD EPYC, virtual), one run each unless two are given. The same read of one page took from 14 to 24 µs from one rack to
the next, so small differences mean nothing.

## Lend pages, don't copy them

`vmsplice` and `splice` give the socket references to the pages.

| GB/s, and compute CPU seconds a GB | Copied | Lent |
|---|---|---|
| Read 2 MiB | 1.36, 0.31 | 3.20, 0.18 |
| Prefetch 256 KiB | 0.99, 0.23 | 1.43, 0.26 |
| Write 2 MiB | 2.46, 0.36 | 1.97, 0.33 |
| Write 64 scattered pages | 1.01, 0.98 | 0.86, 0.79 |

| Slowdown at 50% | sort | Polars | Matrix | DuckDB | PageRank | JVM | Geometric mean |
|---|---|---|---|---|---|---|---|
| Copied | 1.96 | 1.57 | 4.29 | 4.27 | 2.60 | 3.40 | 2.82 |
| Lent, and the node kept awake for writes | 1.47 | 1.70 | 3.98 | 3.35 | 2.16 | 3.30 | 2.49 |
| Copied, with writes compressed | 1.68 | 2.49 | 5.63 | | | | |

We had tried lending before (836f246) and dropped it (f549dcd), because writes lost throughput. They still do, since the
receiver now takes the cache misses. But that receiver is a memory node, and reads gain far more.

The price is that the kernel reads a lent page at some later time. Once its job has closed, or its node has given the
group away, the page may have been reused by then. The digest catches that, so it had only to become harmless: a node
asks again for a damaged write, which is then copied, and a reader asks each node twice before it gives a page up.
At first a node also ended the job if one version arrived damaged twice. An audit found the flaw: a frozen node can wake to two
lent sendings of the same version, both long since reused, and it killed a healthy job. Now only copied sendings count.
Between memory nodes pages are still copied. A head lets go of a frame as soon as it is overwritten, so a lent one
could arrive damaged every time (only reasoned about).

## Compression on the wire

LZ4 on each written page took the compute node from 0.36 to 1.05 CPU seconds a GB on noise, and an acknowledgement from
1.7 to 5.9 ms. On real jobs, above, the geometric mean of three went from 2.36 to 2.87. Compressing costs more than
sending. It could pay only on a link slower than the compressor, at about 1 GB/s a core. Reads were not compressed: that
would add a decompression to every miss, and rule out lending.

## Waking

| Variant | Result | Kept |
|---|---|---|
| Wake a reader only when much of its answer has come (`SO_RCVLOWAT`) | 0.66 to 0.31 CPU seconds a GB | Yes |
| Spin for prefetches too, and let the polling thread serve up to 128 pages (c54aaf5) | 256 KiB: 1.39 and 1.37 to 3.44 and 2.91 GB/s, for 0.27 to 0.29 and 0.33 CPU seconds a GB | Yes |
| CUBIC instead of BBR | 0.39 to 0.36 CPU seconds a GB written; acknowledged in 1.7 ms, not 2.4 | Yes |
| A memory node that keeps polling for writes | 40,000 misses a second on four threads | No |
| Two pollers for demand reads | 43,000 | No |
| A reader that spins on `poll`, which takes no socket lock | 37,000 | No |

For the last three, the runs with no variant gave 36,000 before and 45,000 after. If there is a gain, we could not see it,
and the first two each cost a spinning core.

## Polling on a crowded CPU

A polling thread yields between polls. If another thread takes the CPU, requests wait out its whole time slice, since
there is no sleeper for them to wake. Variants in 097579c, and the winner in bb0bcd3; four interleaved rounds on a host
with a load average of about 50:

| Demand reads of 2 MiB | GB/s |
|---|---|
| Poll and yield | 3.7, 1.5, 2.5, 2.2 |
| Never yield | 2.3, 1.3, 2.3, 1.3 |
| After a long yield, sleep between requests for ten times as long | 3.6, 2.7, 3.8, 3.1 |
| The same, with a short time slice (kept) | 4.2, 2.8, 3.0, 3.4 |

## Cold frames

A virtual machine gets memory that it has never used at 0.5 GB/s, and the pager saw writes wait 2 to 12 ms for it. A node
kept 32 MiB ready, with one thread. It now keeps a quarter of what it uses, with up to four. We did not measure this
change by itself. [How it readies them](who-evicts.md#three-causes-that-were-not-eviction) mattered later. Touching the whole capacity at the start would suit a real machine, but not 48 nodes on one host.

## A wrong guess

For a while a 2 MiB prefetch seemed to cost 2.5 times what the same demand read did, and we blamed its sleeping. It
still did when both ran the same code. The benchmark's first buffer was a `Vec` that began 16 bytes into a page. With an
aligned one the prefetch went from 1.6 to 3.5 GB/s.

We also gave each sending thread a pipe of 1 MiB. Linux counts pipes against their user, and once root had 64 MiB of them,
root's jobs got pipes of only 8 KiB. Making ours a quarter of that size only moved the limit, to some 256 threads. A pipe
is counted against the real user that made it, so a thread now takes a user that has no jobs, 65535, for that one call. A pool of
pipes was only reasoned about: it puts a lock on the path of every read, and many nodes on one host would still reach the limit.
