# Where the time goes

The main job is the nine programs of the mix, each with a cache of a quarter of its peak. This page times it on the full rack and on one host, before any work on the pager's speed.
The build is `396d2f9b`. [where-the-time-goes.py](where-the-time-goes.py) runs the wave on the full rack, and sums up both kinds of run.

**On one host the jobs' CPUs are busy, and mostly with the pager, so each page must cost less. On the full rack their threads wait for one miss after another, so there must be fewer round trips.**

## The full rack

The question for separate machines: with all 128 paging at once, is a job's time set by its own misses, or by crowding at the memory nodes, the storage nodes or the managers? One host cannot tell, since its 32 CPUs run at most three such jobs.

The rack had 64 compute machines of four cores, and 48 memory and 16 storage machines of two. All were virtual, and their network runs through tunnels that use those cores. Links were authenticated, and not encrypted.
Each compute node got one job at the same moment, with its own data from a seed. This is **one run**. It departs from the benchmark's rules in three ways: the peaks are the manual's, nothing checked the cache from outside, and each node had copied its own input in, so up to 256M of that may have been cached.

Just before, plain TCP took **2.0 ms** for a page's round trip. With all compute machines sending at once, each moved **128 MB/s** each way. A real rack's round trip is some fifty times shorter, so these times say what bounds a job, and not what a user would get.

**The limit** for a job is the longer of its native time on its own machine, and the bytes that it fetched over that rate. The wave's limit is 147 s. **It took over 1,080 s,** at which we stopped the last eight jobs. The other 56 gave their native output.

| Phase, in seconds from submission | Half of the machines | 90% | The last |
|---|---|---|---|
| The program has started | 0.39 | 0.44 | 0.52 |
| It has ended | 428 | Over 1,080 | Over 1,080 |
| It would have ended at its limit | 55 | 131 | 147 |
| From its exit until `run` returns | 0.03 | 0.05 | 0.12 |

| Job, as medians | Ended, and right | Native, s | Limit, s | Rack, s (worst) | Misses, thousands | Fetched, GB | A fault in ms: typical; slowest 1% | Threads stalled, s | Files, s |
|---|---|---|---|---|---|---|---|---|---|
| sort | 8 of 8 | 7.9 | 83 | 435 (489) | 147 | 10.6 | 2.1; 24 | 646 | 7 |
| polars | 7 of 7 | 5.1 | 21 | 61 (69) | 24 | 2.6 | 2.5; 37 | 166 | 1 |
| matmul | 7 of 7 | 3.4 | 59 | 155 (189) | 87 | 7.5 | 2.1; 23 | 497 | 3 |
| xz | 7 of 7 | 6.8 | 23 | 232 (494) | 190 | 3.0 | 2.3; 22 | 724 | 2 |
| duckdb | 7 of 7 | 5.3 | 49 | 222 (284) | 158 | 6.3 | 2.1; 23 | 816 | 3 |
| sqlite | 6 of 7 | 6.4 | 33 | 983 (stopped) | 333 | 4.2 | 2.1; 13 | 928 | 4 |
| pagerank | 7 of 7 | 5.5 | 122 | 474 (578) | 84 | 15.6 | 2.3; 24 | 560 | 3 |
| jvm | 7 of 7 | 6.2 | 132 | 872 (929) | 1,069 | 16.8 | 2.0; 17 | 3,271 | 2 |
| pool, until stopped | 0 of 7 | 5.4 | Over 55 | Stopped | 1,422 | 7.0 | 1.7; 15 | 3,960 | 3 |

The next table is from each machine's `/proc/stat` and counters, sampled every second until the jobs were stopped. A compute machine counts while its job ran. Sending is part of the kernel's share.

| Machines | User | Kernel | Stolen by the host | Idle | Disk busy | MB/s, in and out together |
|---|---|---|---|---|---|---|
| Compute | 33% | 32% | 5% | 30% | 0% | 27 |
| Memory | 14% | 49% | 4% | 33% | 0% | 29 |
| Storage | 2% | 5% | 2% | 91% | 0.5% | 2 |

- **They waited for memory nodes.** The JVM's and the pool's four threads were stalled for over 90% of their time, and so was SQLite's one. The programs' own CPU time was 13 to 67 s each. The links carried a tenth of what they could.
- **Busy is not useful here.** Compute and memory machines were two thirds busy at that tenth of their rate. We take that for polling, but did not profile it or measure the tunnels' part.
- **Crowding cost less than misses.** A typical fault took one bare round trip. Polars took 61 s, against 36 s in one trial on a rack of eight machines, where the bare rate was 1.7 times as high. No job waited for a manager, and files took about 2% at most of any kind's time. Twice a memory node was called sick with no fault, and twice the managers handed over.
- **The last ones had more work, and not slower machines.** Seven of the eight were the pool, each with 1.3 to 1.5 million misses, three times as many as on one host. xz had four times as many. Both rely on [load control](load-control.md), so that seems to work worse over a slow link, which we have not traced. The eighth was SQLite on a machine that lost 11% of its time to its host, against 0 to 5% for the other six.

## One host

A quiet virtual machine with 32 AMD EPYC CPUs and Linux 6.18 ran three racks side by side, each on ten CPUs: `sk-bench slowdown --caches 25 --pairs 1 --time-budget`, three times with the same data. Every output was right.
The geometric means were 4.91, 4.91 and 4.61, and the cells are medians. There is one compute machine, so there is no tail of machines.

**The limit** is an estimate: the native time, plus the same pages and misses at the cost that a bare pager had on such a machine. That moves 836,000 dense or 422,000 scattered pages a second, which gives the two figures. Its miss takes 18 µs where one thread runs at a time (SQLite, xz and the pool), and 31 µs in each of four threads.

| Job | Native, s | Limit, s | Rack, s | Pages, millions | Misses, thousands | A fault in µs: typical; slowest 1% | Its four CPUs: the program | The pager's steps | Polling and waking | Idle | Memory nodes' CPUs, of six |
|---|---|---|---|---|---|---|---|---|---|---|---|
| sort | 4.8 | 7.9 to 10.6 | 23.9 | 2.29 | 48 | 52; 3,119 | 19% | 41% | 22% | 18% | 3.5 |
| polars | 3.4 | 4.5 to 5.3 | 8.3 | 0.72 | 28 | 126; 3,599 | 35% | 36% | 11% | 17% | 2.8 |
| matmul | 2.8 | 5.7 to 7.9 | 14.5 | 1.86 | 93 | 72; 1,519 | 34% | 44% | 13% | 10% | 4.1 |
| xz | 5.4 | 6.5 to 6.8 | 19.6 | 0.26 | 44 | 45; 2,079 | 29% | 9% | 14% | 48% | 1.1 |
| duckdb | 4.4 | 7.5 to 9.4 | 22.4 | 1.65 | 147 | 94; 1,847 | 30% | 53% | 12% | 5% | 4.8 |
| sqlite | 5.6 | 13.7 to 15.1 | 31.0 | 1.19 | 369 | 36; 240 | 20% | 18% | 31% | 30% | 3.0 |
| pagerank | 5.3 | 9.6 to 13.6 | 23.7 | 3.39 | 37 | 123; 3,983 | 20% | 61% | 8% | 11% | 3.9 |
| jvm | 5.4 | 18.1 to 22.7 | 44.1 | 3.92 | 1,033 | 60; 1,011 | 25% | 49% | 22% | 5% | 4.7 |
| pool | 5.2 | 14.7 to 16.0 | 36.1 | 1.12 | 454 | 36; 347 | 20% | 21% | 32% | 27% | 3.4 |

The program's share includes the kernel's side of its faults. The pager's steps include sending, and go by the wall's clock, so they include some preemption. Only sort waited for files, for 6 s.

At the limit the mean would be 1.9x to 2.4x, so the rack takes 2.5 times the lower figure.

## What follows

| Finding | Lever |
|---|---|
| Where pages come in bulk (sort, matmul, DuckDB, PageRank), the pager's steps take 14 to 29 µs a page, against the bare pager's 5 to 9 for everything | Less work for each page |
| Memory nodes use 27 to 64 µs of CPU time a page in those jobs, polling included | A leaner data path, and polling that stops when it does not pay |
| The slowest 1% of those jobs' faults take 20 to 60 times the typical one | Find what holds them |
| SQLite, the JVM and the pool have 0.4 to 1 million misses that nothing foresees | A shorter miss on one host. On a slow network, only foresight helps |

## What the fixes of 0.5.0 cost

Each build was timed alternately with `396d2f9b` on that host, three times. Every output was right. Native times vary by a quarter from run to run, so neither row shows a difference.

| Geometric mean of the nine | `396d2f9b` | With the fixes |
|---|---|---|
| At 25%, after the crates were split and about half of the fixes had landed | 4.61, 4.91, 4.91 | 4.90, 4.92, 4.95 |
| At 125%, with all of them (`cbcf83fd`) | 0.99, 1.01, 1.15 | 1.04, 1.06, 1.12 |
