# Polling for pages and acknowledgements

Every job that dirties its pages was capped near 200,000 pages a second, where a bare prototype on the same eight CPUs exchanges 500,000. Reads alone were not the cause:
`sk-bench transfer --exchange-only` read 1.4 million scattered pages a second, and only 170,000 when as many were overwritten. A write cost the memory nodes 11 µs a page for both
copies, against the prototype's 2.2.

**All figures are from a virtual machine (AMD EPYC) that was shared with builds.** Three memory nodes had four CPUs, and the caller or the job four others. Its virtual CPUs move
between the host's dies, so a cache line took 50 ns to cross between two of them in one second and 240 ns in the next. The same build varies by 20% from run to run.

## Where a write's time went

| µs a page, both copies, for 64 pages that each lie in another region | |
|---|---|
| Cache misses in the tables | 2.7 |
| TCP: 12 messages for each write | 2.5 |
| Trees and lists made for each message, and their allocation | 2.8 |
| Copying | 1.4 |
| Waking threads, and timers | 1.2, and as much again on the compute node |
| Digests | 0.55 |

Each node also had two spinning threads and four tokio workers, so eighteen threads fought over four CPUs.

## What was built

| Change | By itself |
|---|---|
| A reactor with no thread of its own, one polling thread a node, acknowledgements taken by the pager's pollers, and records overwritten in place | These went in together. Beside writes, the p99 of four threads' lone reads fell from 300 to 430 µs to 70 to 90, and reads of 64 pages rose from 155,000 to 180,000 pages a second to 200,000 to 230,000 |
| Loading a write's records ahead, several at a time | 232,000 against 184,000 in one pair of runs, which is within the noise. In the profile the tables' part fell from 2.7 to 1.6 µs |
| Acknowledgements that wait a turn, to share a packet | Writes alone: 377,000, 301,000, 379,000 and 325,000, against 268,000, 300,000 and 342,000 |
| CUBIC from before a connection is made | Timers had taken about 1 µs a page of each sender. 329,000 to 342,000 pages a second is within the noise |
| No spinning with over two nodes to a CPU | With 48 nodes on four CPUs, a lone read's median fell from 98 to 45 µs, and its p99 from 437 to 102 |
| Dense writes cut into changes of 128 pages | `sk-bench exchange`, dense, in two rounds: 402,000 and 285,000 pages a second with one thread, against 299,000 and 207,000; 386,000 and 355,000 with four, against 378,000 and 267,000. Parts of 64 gave 1 to 9% less |
| Looking for acknowledgements only every 20 µs, and reference counts that threads do not share | No effect that the noise lets us see. Looking took 2% of the pager's profile under lone misses |
| Datagrams that may not be fragmented, and so need no shared id | 0.3 µs a round trip in the profile |

We had long set CUBIC on each link once it was open, and believed that this ended BBR's pacing. It does not: the socket stays marked as paced, and a
profile's call stacks showed a timer being armed and fired within every large send.

Through the real pager, with one thread, `sk-bench exchange` went from 181,000 to 238,000 scattered pages a second, and from 240,000 to 362,000 dense ones.
With four threads it went from 201,000 to 216,000, and from 286,000 to 326,000. SQLite, whose misses are serial, did not change (30.4 s against 31.1).

## Where it stands

`sk-bench transfer --exchange-only`, one pair of runs, before and after. The last two columns were taken while tests loaded the machine.

| | In the clear | Encrypted | 48 nodes on four CPUs |
|---|---|---|---|
| A lone read, p50 and p99 in µs | 14.2, 38 to 13.2, 18 | 16.1, 102 to 16.4, 84 | 55, 451 to 82, 936 |
| The same beside writes | 13.8, 65 to 12.9, 41 | 18.5, 102 to 16.7, 76 | 85, 988 to 87, 1,609 |
| Four threads' lone reads beside writes | 20.4, 428 to 19.6, 54 | 19.4, 543 to 17.1, 139 | 90, 4,391 to 88, 3,437 |
| Reads of 64 pages beside writes, thousands of pages a second | 173 to 270 | 106 to 188 | 38 to 28 |
| Writes alone | 268 to 242 | 135 to 171 | 68 to 48 |

That was our best run for lone reads. Others had medians of 14 to 17 µs, and a p99 beside writes of 43 to 74. A scattered write still costs about 9 µs a page, spread evenly over copying, TCP, the tables and
allocation, and one thread a node leaves the fourth CPU unused. With 48 nodes, writes alone were slower in an earlier pair too (58,000 against 78,000), and we have not found why.

The longest stall when a node crashes (`sk-bench failover`, eight crashes each) rose from a median of 16 ms (12 to 31) to 27 (16 to 45). The target is 200. We have not found the cause.
When a node falls silent it is 810 to 1,028 ms, and was 759 to 1,006.

## A whole rack on two CPUs

There the test of a small JVM job took 70 to 89 s before these changes, and 56 to 65 after. We guessed that a spinner which has yielded keeps requests waiting, and had its backoff double
while the CPU stays crowded. That gave 62 and 70 s, although a fixed backoff ten times as long gave 24 and 27. So the spinners are seldom kept waiting, and more likely they starve the pager,
which polls in the idle class. With no spinning the test takes 17 to 19 s. Nodes that share their CPUs with a compute node now spin only if that takes under half of them.

## What did not pay

| Idea | Result |
|---|---|
| A second thread for each node under a flood, so six on four CPUs | 180,000 against 232,000 pages a second. More spinners than CPUs lose |
| Yielding only every 20 µs while no other thread wants the CPU | A lone read's median was 14.6 to 16.9 µs, against 14.0 when yielding at every turn |
| Never sleeping after a long preemption | 13.3 and 14.9 µs, which is within the noise |
| Asking only two of three nodes for 64 scattered pages | 193,000 and 221,000 pages a second, against 211,000 and 244,000 |
| No low-water mark on links for changes | 329,000 and 341,000 against 397,000 and 271,000 |
| Letting forwarded pages wait a turn too | 212,000 against 240,000 |
| [Hedged reads](polling-for-pages-hedged-reads.patch): after three usual waits, and at least 50 µs, a small read asks the other copy | About 1% of reads were hedged. SQLite took 29.8 and 30.6 s, against 30.1 and 26.0 without, and the JVM 40.9 against 35.4. The long waits that we had blamed on the nodes are mostly the reader's own: its poller evicts while the answer lies in the socket |
| Lending the pages that a head forwards | Not built. The copy is 0.35 µs a page, lending costs half of that, and the head would have to hold frames until they are acknowledged |

## The nine jobs

`sk-bench slowdown --caches 25 --pairs 1` ran three times for each build, alternately, on a quiet machine with 32 cores, with one set of data and links in the clear. Every output was right.
The later build also has [held frames](holding-frames.md), [the spin](spinning-in-a-fault.md) and learnt eviction.

| Job | `ee1418c` | `609e3405` |
|---|---|---|
| sort | 6.18, 6.18, 6.70 | 5.17, 7.51, 5.76 |
| polars | 2.25, 1.96, 2.42 | 2.21, 2.16, 1.97 |
| matmul | 6.44, 6.08, 5.85 | 4.66, 4.51, 4.90 |
| xz | 3.85, 3.43, 4.15 | 3.45, 3.64, 3.41 |
| duckdb | 6.78, 5.26, 6.51 | 4.97, 5.20, 5.46 |
| sqlite | 8.13, 6.93, 8.88 | 4.89, 5.64, 5.15 |
| pagerank | 8.73, 9.04, 8.93 | 8.69, 7.95, 10.03 |
| jvm | 10.38, 9.39, 6.62 | 6.40, 6.28, 6.07 |
| pool | 9.94, 15.18, 14.76 | 13.62, 13.08, 15.29 |
| Geometric mean | 6.36, 6.11, 6.47 | 5.32, 5.56, 5.55 |

Sort, PageRank and the pool did not gain.
