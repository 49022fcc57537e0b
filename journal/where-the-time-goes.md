# Where the time goes

The main job is the nine programs of the mix, each with a cache of a quarter of its peak. This page times it on the full rack and on one host, before any work on the pager's speed, and on one host [after it](#after-the-work-on-paging) and [after further work](#after-the-work-on-bulk-moves-and-long-loops).
The first build is `396d2f9b`. [where-the-time-goes.py](where-the-time-goes.py) runs the wave on the full rack, and sums up both kinds of run.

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

## After the work on paging

`396d2f9b` and `eb9975d6` took turns on a quiet machine like the one above, three times each, with the newer `sk-bench` for both: `slowdown --caches 25,auto --pairs 1 --time-budget --keep FOLDER`, on three racks side by side.
All runs had the same data and peaks, and each had a native run just before it. All 108 outputs were right, and within their caches' bounds.
**The third pair was disturbed:** the machine's CPUs waited 310 and 260 s for their host's, and under 20 s in each other run.

| Geometric mean of the nine, in each run | `396d2f9b` | `eb9975d6` |
|---|---|---|
| Slowdown at 25% | 4.37, 4.81, 6.21 | 4.50, 4.58, 4.38 |
| Its seconds on the rack | 20.2, 20.1, 30.3 | 21.2, 20.9, 27.1 |
| Slowdown with default settings | 1.22, 1.24, 1.41 | 1.13, 1.02, 1.09 |
| Its seconds on the rack | 5.19, 5.38, 7.24 | 5.21, 4.78, 5.86 |
| The native seconds beside those | 4.26, 4.35, 5.14 | 4.63, 4.70, 5.35 |

- **At 25% there is no gain.** The new median lies within the old range. The mean of each job's median, which the manual uses, was 4.68 and 4.65.
  The pool is below its old range both as a ratio and in seconds, and its typical fault took 25, 25 and 34 µs against 35, 30 and 44. Polars, matmul, xz and sort took more seconds in both calm pairs.
- **With default settings every new ratio is below every old one,** but part of that is slower native runs, for which we know no reason. In seconds the new median is at the lower edge of the old range. [Another series](a-job-that-fits.md#on-a-quiet-machine) showed a gain in seconds.

| At 25%: seconds on the rack, and natively | `396d2f9b` | `eb9975d6` | Old slowdowns | New |
|---|---|---|---|---|
| sort | 22.2/5.5, 24.9/5.4, 43.9/5.5 | 24.8/5.0, 30.8/5.8, 33.3/7.4 | 4.04, 4.62, 7.98 | 4.97, 5.36, 4.48 |
| polars | 6.9/3.8, 7.0/3.6, 13.1/3.9 | 8.0/3.7, 10.0/4.4, 12.4/5.4 | 1.83, 1.93, 3.38 | 2.14, 2.28, 2.29 |
| matmul | 13.1/2.9, 13.1/2.7, 14.2/2.8 | 13.6/3.0, 14.0/3.1, 18.9/4.9 | 4.60, 4.86, 4.98 | 4.53, 4.57, 3.82 |
| xz | 16.4/5.3, 17.1/5.0, 26.7/4.7 | 19.2/5.0, 22.5/5.7, 23.7/7.4 | 3.12, 3.46, 5.68 | 3.82, 3.94, 3.21 |
| duckdb | 20.6/3.7, 19.3/3.7, 27.1/4.0 | 24.2/4.5, 19.0/4.9, 30.5/5.6 | 5.61, 5.19, 6.77 | 5.40, 3.90, 5.44 |
| sqlite | 25.3/5.3, 24.2/4.5, 51.5/6.5 | 27.8/6.6, 24.2/4.5, 34.8/6.1 | 4.74, 5.36, 7.97 | 4.20, 5.31, 5.67 |
| pagerank | 24.2/5.6, 29.2/4.3, 25.5/5.8 | 21.2/4.4, 20.1/4.3, 27.0/5.8 | 4.29, 6.73, 4.44 | 4.78, 4.70, 4.66 |
| jvm | 36.8/6.7, 33.1/5.4, 54.2/6.3 | 39.4/6.0, 32.4/5.7, 41.6/8.7 | 5.51, 6.08, 8.59 | 6.52, 5.64, 4.77 |
| pool | 36.5/4.2, 30.7/3.8, 51.3/5.8 | 29.9/5.1, 26.7/3.7, 36.1/5.2 | 8.77, 7.98, 8.80 | 5.84, 7.26, 6.88 |

| Default settings: slowdown, and native seconds | `396d2f9b` | `eb9975d6` |
|---|---|---|
| sort | 1.40 (5.2), 1.29 (5.0), 1.63 (6.0) | 1.24 (6.0), 1.11 (6.5), 1.62 (7.7) |
| polars | 0.99 (3.7), 0.91 (4.0), 1.30 (5.4) | 0.93 (4.4), 0.75 (4.9), 0.86 (4.8) |
| matmul | 1.51 (2.9), 1.33 (2.8), 1.55 (3.3) | 1.15 (3.4), 1.34 (4.1), 1.04 (3.7) |
| xz | 0.97 (4.5), 0.98 (5.2), 0.83 (6.6) | 0.90 (5.6), 0.91 (6.2), 1.03 (6.7) |
| duckdb | 1.07 (4.1), 1.40 (3.7), 1.77 (4.8) | 1.07 (4.6), 1.18 (3.7), 0.93 (5.5) |
| sqlite | 1.35 (4.4), 1.43 (4.6), 1.67 (5.5) | 0.85 (6.6), 1.19 (4.4), 0.93 (6.2) |
| pagerank | 1.05 (4.7), 1.35 (4.6), 1.10 (5.1) | 1.06 (4.3), 0.73 (4.3), 1.05 (4.7) |
| jvm | 1.16 (5.3), 1.07 (5.2), 1.38 (6.7) | 1.60 (3.9), 0.90 (5.3), 1.11 (6.0) |
| pool | 1.65 (4.1), 1.53 (4.7), 1.81 (3.9) | 1.58 (3.8), 1.25 (3.7), 1.50 (4.1) |

The new build at 25%, as medians of the figures that `where-the-time-goes.py host` prints:

| Job | Pages, millions | Misses, thousands | A fault in µs: typical; slowest 1% | Stalled, s | CPU s: the program | The compute node | Its pager's steps | Memory nodes | Files, s |
|---|---|---|---|---|---|---|---|---|---|
| sort | 3.28 | 72 | 67; 3,839 | 36.5 | 22.3 | 77.5 | 51.7 | 103.1 | 0.7 |
| polars | 0.75 | 26 | 157; 4,543 | 16.9 | 13.6 | 17.9 | 14.8 | 24.1 | 0.1 |
| matmul | 1.71 | 92 | 83; 1,543 | 28.4 | 21.5 | 31.5 | 25.1 | 58.3 | 0.1 |
| xz | 0.27 | 38 | 51; 3,295 | 36.5 | 24.8 | 19.2 | 8.1 | 22.0 | 0.1 |
| duckdb | 1.67 | 155 | 95; 1,959 | 61.8 | 29.6 | 62.0 | 51.3 | 111.2 | 0.2 |
| sqlite | 1.18 | 347 | 35; 269 | 18.1 | 21.7 | 57.0 | 21.0 | 81.0 | 0.3 |
| pagerank | 3.37 | 37 | 128; 3,775 | 24.2 | 17.6 | 57.1 | 49.5 | 81.3 | 0.2 |
| jvm | 3.25 | 868 | 61; 987 | 120.9 | 40.7 | 110.7 | 75.8 | 178.0 | 0.1 |
| pool | 1.03 | 450 | 25; 299 | 76.2 | 24.0 | 63.8 | 26.2 | 103.8 | 0.1 |

So the jobs move about as many pages as before, and each costs about as much. Sort's wait for files fell from 6 s, but that was [at least partly miscounted](keeping-tmp-on-its-node.md#wrong-guesses). In the disturbed pair, xz's slowest 1% of faults took over 30 ms on both builds.

After the jobs, each run timed `sk-bench exchange --seconds 1.5` alone on eight CPUs. Rates are thousands of pages fetched a second.

| Load, threads | `396d2f9b` | The bare pager | Share, % | `eb9975d6` | The bare pager | Share, % |
|---|---|---|---|---|---|---|
| Scattered, 4 | 204, 200, 216 | 467, 483, 381 | 44, 41, 52 | 240, 244, 201 | 484, 503, 503 | 50, 49, 40 |
| Runs, 4 | 232, 238, 215 | 647, 685, 575 | 36, 35, 37 | 255, 234, 229 | 697, 717, 676 | 37, 33, 34 |
| Dense, 4 | 465, 342, 301 | 905, 829, 705 | 44, 41, 43 | 417, 415, 362 | 767, 888, 833 | 54, 47, 43 |
| Chase, 4 | 63, 62, 61 | 127, 129, 123 | 46, 44, 46 | 72, 72, 55 | 121, 107, 107 | 54, 58, 44 |
| Chase, 1 | 25, 30, 28 | 73, 63, 47 | 34, 47, 52 | 27, 33, 23 | 57, 75, 61 | 47, 40, 38 |

Only the median rates of scattered pages and of four threads' chase lie above the old range, each by about a sixth, and the third run shows neither gain.

### Large racks

`fd3a56af` ran `sk-bench scale nodes --nodes 512` five times on such a machine, with all 32 CPUs. No leader handed over at any start.

| | Each run |
|---|---|
| Up in, s | 4.6, 3.5, 3.5, 3.6, 3.4 |
| Connections until then | 8,418; 11,454; 10,396; 11,289; 10,642 |
| Idle segments a second | 24,116; 23,861; 24,097; 24,169; 23,973 |
| A memory node's loss: MB of views | 1.3, 1.6, 1.5, 1.5, 1.4 |
| All its traffic, MB | 3.7, 4.0, 3.9, 3.7, 3.5 |
| No metadata leader: segments, over idle | 1.84, 1.93, 1.89, 1.88, 1.90 |
| New connections a second meanwhile, against none when idle | 3,080; 4,157; 3,993; 4,061; 4,037 |
| Until a job had written a file again, s | 0.7, 0.4, 0.5, 0.5, 0.5 |

`sk-bench scale files` made five million files in 202 s. The first member was whole 22.1 s after it was killed, and no seat changed hands. That restart copied 11.5 MB, fifty times the most [at two million](restarting-a-large-node.md#figures), which we have not traced.
Our limit of 240 s ended the run during the second restart, so no file was read back.

## After the work on bulk moves and long loops

`396d2f9b` and `4d602eab` took turns [as before](#after-the-work-on-paging), three times each, with new data. Both used the newer `sk-bench`, which [no longer stops a timed job](a-job-that-fits.md#what-the-pool-really-paid) that has default settings.
All 108 outputs were right, and within their caches' bounds.

**The new build's third run was badly disturbed:** the machine's CPUs waited 1,697 s for their host's, and under 0.6 s in each of the other five runs. Its native runs took a third to two thirds longer, and the bare pager lost a third of its speed.
It was not repeated, and it counts in every median. So most of the new build's medians are the worse of two calm runs. No run of the old build met such a host, so we cannot say which build suffers more from one.

| Geometric mean of the nine, in each run | `396d2f9b` | `4d602eab` |
|---|---|---|
| Slowdown at 25% | 4.53, 4.53, 4.88 | 4.32, 4.05, 9.26 |
| Its seconds on the rack | 19.9, 19.7, 21.1 | 19.0, 20.2, 55.3 |
| The native seconds beside those | 4.40, 4.34, 4.32 | 4.39, 4.98, 5.97 |
| Slowdown with default settings | 1.09, 1.20, 1.18 | 1.05, 0.99, 1.26 |
| Its seconds on the rack | 4.93, 5.19, 5.24 | 4.47, 4.54, 9.19 |
| The native seconds beside those | 4.51, 4.32, 4.45 | 4.27, 4.58, 7.31 |

- **At 25% we claim no gain in the mean.** The median ratio is below the old range, but the median of the seconds is within it, and the 4.05 comes from slow native runs. The mean of each job's median is 4.62 and 4.45.
  In seconds, only the matrix product's median is below its old range, and 16% below the old median. That of xz is above its range, by 19% over the old median, with native runs that were slower too. Polars's is above by 0.05 s.
- **The pool and SQLite take no longer than before,** so [the fault in the memory nodes' pace](bugs/a-memory-node-spun-on-its-jobs-cpu.md) does not show. Their medians in seconds are within the old ranges.
  The pool's median ratio is above its old range, though: in the second run it missed 578,000 times, against 438,000 to 472,000 on the old build. We have not traced that.
- **With default settings the jobs take 12% less time,** and the median is below the old range both in seconds and as a ratio. In seconds that holds for six jobs. xz is unchanged, and the medians of sort and Polars are above their old ranges, by 10% and 5% over the old medians.

| At 25%: seconds on the rack, and natively | `396d2f9b` | `4d602eab` | Old slowdowns | New |
|---|---|---|---|---|
| sort | 24.20/5.79, 24.77/5.02, 24.62/4.90 | 24.41/5.26, 24.55/5.79, 134.65/5.44 | 4.18, 4.93, 5.02 | 4.64, 4.24, 24.75 |
| polars | 8.70/3.80, 7.68/3.53, 8.57/3.39 | 7.73/3.79, 8.75/4.20, 23.32/3.71 | 2.29, 2.18, 2.53 | 2.04, 2.08, 6.29 |
| matmul | 12.54/3.02, 11.88/2.85, 14.40/2.86 | 10.57/2.85, 10.35/4.33, 24.77/4.34 | 4.15, 4.17, 5.03 | 3.71, 2.39, 5.71 |
| xz | 17.84/5.02, 16.44/4.59, 19.12/4.57 | 18.13/5.57, 21.29/6.27, 42.30/4.81 | 3.55, 3.58, 4.18 | 3.25, 3.40, 8.79 |
| duckdb | 18.84/4.07, 19.65/4.03, 20.97/4.50 | 19.09/4.16, 19.57/4.18, 52.91/7.00 | 4.63, 4.88, 4.66 | 4.59, 4.68, 7.56 |
| sqlite | 25.24/5.27, 28.15/5.33, 28.18/5.02 | 26.17/4.67, 27.30/5.61, 89.59/9.07 | 4.79, 5.28, 5.61 | 5.60, 4.87, 9.88 |
| pagerank | 22.58/4.49, 21.49/4.84, 23.64/4.50 | 20.71/4.27, 21.56/4.80, 41.91/7.01 | 5.03, 4.44, 5.25 | 4.85, 4.49, 5.98 |
| jvm | 29.09/4.69, 31.80/5.30, 32.55/5.90 | 30.72/6.03, 30.43/6.54, 73.18/7.92 | 6.20, 6.00, 5.52 | 5.09, 4.65, 9.24 |
| pool | 33.66/4.09, 31.18/4.27, 30.84/4.03 | 28.04/3.85, 33.49/3.90, 101.51/6.50 | 8.23, 7.30, 7.65 | 7.28, 8.59, 15.62 |

| Default settings: the same | `396d2f9b` | `4d602eab` | Old slowdowns | New |
|---|---|---|---|---|
| sort | 7.06/5.36, 7.09/5.23, 7.18/5.92 | 6.89/5.33, 7.82/6.37, 13.86/10.90 | 1.32, 1.36, 1.21 | 1.29, 1.23, 1.27 |
| polars | 3.73/4.32, 3.90/3.99, 3.97/3.67 | 3.76/3.88, 4.11/3.83, 8.08/6.64 | 0.86, 0.98, 1.08 | 0.97, 1.07, 1.22 |
| matmul | 3.75/2.83, 3.73/2.84, 3.87/2.81 | 3.44/2.93, 3.34/2.79, 6.75/4.41 | 1.33, 1.31, 1.38 | 1.17, 1.20, 1.53 |
| xz | 5.20/5.86, 5.27/5.24, 5.79/5.94 | 5.50/5.84, 5.52/6.21, 8.04/8.98 | 0.89, 1.01, 0.97 | 0.94, 0.89, 0.90 |
| duckdb | 4.86/3.90, 5.17/4.12, 5.98/4.05 | 4.74/4.09, 4.41/4.08, 16.00/7.29 | 1.25, 1.25, 1.48 | 1.16, 1.08, 2.19 |
| sqlite | 5.49/4.83, 6.14/5.11, 6.00/4.90 | 4.81/4.54, 4.77/4.73, 8.60/9.08 | 1.14, 1.20, 1.22 | 1.06, 1.01, 0.95 |
| pagerank | 4.08/4.51, 4.32/4.33, 4.28/4.35 | 3.12/4.16, 3.29/4.50, 5.40/7.57 | 0.90, 1.00, 0.98 | 0.75, 0.73, 0.71 |
| jvm | 5.79/6.40, 7.03/5.07, 5.46/5.39 | 4.83/4.55, 4.78/5.70, 14.80/7.78 | 0.90, 1.39, 1.01 | 1.06, 0.84, 1.90 |
| pool | 5.27/3.69, 5.20/3.68, 5.57/4.05 | 4.25/3.78, 4.22/4.25, 7.01/5.35 | 1.43, 1.41, 1.38 | 1.12, 0.99, 1.31 |

The new build at 25%, in each run:

| Job | Pages, millions | Misses, thousands | A typical fault, µs | The slowest 1%, ms | The pager's steps, s |
|---|---|---|---|---|---|
| sort | 3.24, 2.16, 3.12 | 90, 52, 193 | 54, 55, 64 | 2.8, 3.1, 8.6 | 48, 38, 131 |
| polars | 0.82, 0.80, 0.75 | 32, 32, 24 | 119, 131, 227 | 3.5, 3.7, 14.3 | 13, 13, 30 |
| matmul | 1.64, 1.55, 1.68 | 29, 27, 30 | 277, 303, 683 | 3.2, 3.4, 9.0 | 23, 22, 44 |
| xz | 0.27, 0.33, 0.48 | 40, 36, 60 | 36, 47, 64 | 2.0, 5.4, 21.8 | 6, 7, 27 |
| duckdb | 1.69, 1.58, 1.60 | 182, 169, 153 | 66, 71, 143 | 1.4, 1.5, 6.0 | 39, 38, 84 |
| sqlite | 1.16, 1.21, 1.15 | 332, 369, 344 | 35, 33, 56 | 0.2, 0.2, 2.9 | 21, 21, 46 |
| pagerank | 3.35, 3.31, 3.47 | 38, 31, 46 | 117, 131, 184 | 3.0, 3.4, 7.4 | 49, 52, 86 |
| jvm | 2.79, 2.79, 2.68 | 701, 736, 691 | 57, 55, 98 | 1.0, 0.9, 3.7 | 58, 57, 115 |
| pool | 1.06, 1.16, 1.73 | 458, 578, 664 | 25, 28, 51 | 0.3, 0.3, 3.1 | 25, 30, 99 |

The old build's matrix product missed 79,000 to 99,000 times. The JVM's 700,000 misses are as many as the old build had on this data.

After the jobs, each run timed `sk-bench exchange --seconds 1.5` alone on eight CPUs, with a new rack for the last row. Rates are thousands of pages fetched a second.

| Load, threads | `396d2f9b` | The bare pager | Share, % | `4d602eab` | The bare pager | Share, % |
|---|---|---|---|---|---|---|
| Scattered, 4 | 213, 212, 202 | 460, 462, 484 | 46, 46, 42 | 233, 202, 140 | 507, 480, 365 | 46, 42, 38 |
| Runs, 4 | 233, 243, 235 | 675, 631, 654 | 34, 38, 36 | 263, 237, 180 | 702, 683, 449 | 37, 35, 40 |
| Dense, 4 | 458, 409, 369 | 891, 905, 970 | 44, 45, 38 | 408, 451, 312 | 974, 898, 630 | 42, 48, 48 |
| Chase, 4 | 59, 53, 58 | 128, 123, 133 | 46, 43, 44 | 69, 71, 41 | 136, 132, 82 | 46, 47, 43 |
| Chase, 1 | 27, 27, 31 | 66, 64, 78 | 40, 39, 37 | 27, 28, 20 | 63, 63, 47 | 44, 45, 38 |

Only the median rate of four threads' chase lies above the old range, by a sixth over the old median. Its share, which also counts the pages touched, does not. The earlier gain for scattered pages did not recur.
