# Asking for foreseen pages node by node

On a quiet machine, asking for and receiving a scattered page took 2.6 to 3.2 µs in sort and PageRank, where the bare pager takes about 1. A forecast's pages were fetched 64 at a time, and each of those prefetches asked every memory node for some 20 pages.
So small a request goes by datagram, whose pages are encrypted, copied into the socket and decrypted. One of over 45 pages goes by TCP, and the node lends its frames.

| Option | Verdict |
|---|---|
| Datagrams whose pages are not encrypted, as the digest checks them anyway | Not built. It would save about 0.5 µs here and 0.35 on the node, but [SECURITY.md](../SECURITY.md) promises that they are |
| Reads of 192 pages | Only reasoned about. Two such buffers no longer fit a CPU's own cache, and each lane would keep three times the memory |
| A fill for each node, made as the pages are claimed | Only reasoned about. On a rack of many nodes the fills would be tiny |
| **Sort each stretch by node before it is cut into prefetches** | Chosen. A prefetch also picks a region's holder by the region alone, no longer by its first page |

## What it gains

`sk-bench exchange --loads scattered --threads 1`, with three CPUs for the job and two for the other nodes. One incremental build took turns with the sorting off and on. Stretches were in address order in both.
**The host was badly overloaded,** and the memory nodes were the limit, so trust the counts more than the rates.

| | Off | On |
|---|---|---|
| Pages in a prefetch's request | 31, 32, 34, 30 | 40, 37, 34, 37 |
| Share of those pages in requests of over 45 | 36%, 35%, 36%, 30% | 57%, 53%, 49%, 54% |
| Asking and receiving, µs a page | 2.38, 2.24, 2.49, 2.15 | 1.91, 2.20, 2.11, 1.93 |
| Thousands of pages fetched a second | 119, 107, 73, 117 | 142, 117, 115, 125 |

We had expected 51 pages in a request, as a stretch of 512 takes 10 requests in a unit test. Some 200 requests in each run timed out, and a node that seems slow is avoided, which splits its prefetches between the other two. We take that for the cause.

On a quiet machine, where the nodes are [not the limit](leaner-memory-nodes.md), it took turns with its parent, `08e83823`, with three racks side by side. Every output was right.

| | Before | After |
|---|---|---|
| PageRank: asking and receiving, µs a page | 2.87, 3.06, 2.94 | 2.41, 2.34, 2.25 |
| Its planning of prefetches | 0.50, 0.72, 0.53 | 0.70, 0.63, 0.71 |
| Its seconds | 27.2, **100.5**, 28.3 | 28.0, 27.3, 26.9 |
| Sort: asking and receiving | 2.98, 3.02, 3.26 | 2.86, 2.71, 2.73 |
| Its planning of prefetches | 0.75, 0.85, 0.76 | 0.96, 0.90, 0.95 |
| Its seconds (and what it fetched) | 31.6 (13.6G), 30.3 (13.3G), 28.5 (8.4G) | 30.6 (12.7G), 26.4 (8.2G), 26.0 (8.2G) |

So it saves 0.1 to 0.4 µs a page, which the jobs' times do not show. A prefetch now spans more shards, which probably makes planning dearer.
The run of 100 s fetched 20.1G in place of 12.8G, and missed 94,000 times in place of 38,000. **Its cause is not known,** and nothing in this change was meant to cure it.

### Larger prefetches look better still

The same runs tried two more changes in `exchange` alone, without load control ([the patch](patches/larger-prefetches.patch)).

| Thousands of scattered pages fetched a second | One thread | Four |
|---|---|---|
| Before, the range of nine runs | 187 to 212 | 165 to 214 |
| Sorted by node | 187, 217, 199 | 177, 188, 180 |
| And prefetches of over 15 pages by TCP | 235, 215, 169 | 184, 195, 179 |
| And 128 pages in a prefetch | 217, 213, 200 | **254, 312, 269** |

The last is not shipped, as no real job or test has run with it. It also wakes threads sooner, since `batches_beyond_marker` still counts in 64s, and that may be the real cause of its gain.

## What is left of a scattered page

µs for each page fetched, in the [quiet runs](choosing-victims.md) before this change. Each is the median of three. More pages are installed and evicted than fetched, as some are new.

| | sort | matmul | PageRank | JVM | The bare pager, on another day |
|---|---|---|---|---|---|
| Ask | 0.9 | 0.8 | 0.7 | 3.3 | 0.1 |
| Receive | 2.1 | 2.0 | 2.1 | 2.7 | 0.7 |
| Install | 2.8 | 2.7 | 2.5 | 3.0 | 2.4 |
| Choose victims, hash them, and keep records | 2.0 | 2.0 | 2.2 | 3.8 | 0.4 |
| Hold and drop | 1.2 | 1.2 | 1.2 | 1.3 | 1.2 |
| Read held frames | 1.1 | 1.1 | 1.3 | 1.4 | 1.9, as it holds every victim |
| All steps, with runahead | 16.6 | 15.3 | 18.9 | 23.0 | 7.5 |

Checking a digest took 1.05 µs in the later quiet runs, twice what it takes on the busy host, and most pages are hashed twice. We have not found why.

The kernel's calls for installing and evicting cost what the bare pager's do. The rest is the network, the policy and runahead, in many pieces of under 1 µs each. Much of our own part is cache misses on records that another CPU wrote last.

| Lead | What we counted | Verdict |
|---|---|---|
| Sort hashes 2.0 million victims, and writes back 0.3 million | Of 2.3 million fills, 1% lacked protection because an eviction was under way, and 53% because their region had lately been stored to | Nothing cheap to gain: the stores are real, and leave the pages unchanged |
| Victims that have become zeros each cost a message | 178 in the JVM's run | No |
| The check for small huge pages, at each hold | 60 to 75 µs a batch on Linux 7.3, or 0.2 µs a page | Kept, as safety rests on it |
| Episodes of runahead that find nothing | 5% of the JVM's steps at half size | Not tried: a pause for a whole thread, not for each instruction |
| DuckDB's episodes | 250 µs each for 14 pages, and a fifth of its steps | Not tried: keeping a compiled slice for the next vector |
| A prefetched stream never starts polling | Landing a region is not counted as a fault | No gain in `exchange` or in six jobs ([the patch](patches/polling-for-streams.patch)) |
