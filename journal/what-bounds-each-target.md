# What bounds each target for paging

**We missed every one of these targets.** This page gives each one's bound, and leads to its measurements. It ends with some suspected regressions.

| Target | Goal | Reached | What bounds it |
|---|---|---|---|
| Scattered, runs and dense, as a share of a bare pager | 75% each | 42%, 37%, 48% | CPU time on the job's four CPUs. The kernel's calls cost what the bare pager's do, and the rest is the network, digests and policy, [in pieces of about 1 µs a page](asking-in-bulk.md#what-is-left-of-a-scattered-page) |
| A lone miss, over the bare pager's | 1.25 | About 2 | [Five parts of 3 to 4 µs each](asking-first.md#what-bounds-it-now). [No change to them gains a job 5%](switching-within-a-run.md) |
| The nine at 25% | 3x, and none over 6x | About 4.3x, and the pool 7 to 9x | [With the bare pager's costs they would take 1.9 to 2.4x](where-the-time-goes.md#one-host). So the two rows above bound this one |
| The nine at 50% | 1.5x | 2.0x † | The same, with no slack: at those costs they would take 1.4x |
| The hard group | 8x | Over 15x † | The number of misses. At those costs five of them would take 8.1x, and the sixth is the slowest. [Over a third of their misses could be foreseen](foreseeing-look-ups.md) |
| The set-aside group | 7x | 12x † | Both: at those costs it would take 5.4x, and two of its three jobs over 7x |
| PostgreSQL at 25% | 5x | Over 16x † | The way through FUSE, and not the pages. At 50% it lost 53 s, of which the pager counted 15 as stalls, and its pages would cost a bare pager 2. [Waking the mount's thread and the program](paging-a-family.md#shared-memory) is much of the rest. Real shmem was not built, and no run at 25% has ended |
| One node of 16 CPUs in a storm | 150,000 misses a second | 103,500 † | [The kernel's lock on a userfaultfd's wait queue](the-storm.md#what-is-left), which takes about half of all CPU time |
| The nine with 30 µs more in each round trip | 4.5x | 9.0x, on a build that took 6.6x without † | They take nearly the goal without it. The delay itself adds 2.3 to SQLite's slowdown, 1.5 to the JVM's and 6 to the pool's, and under 0.5 to any other's. The pool also missed three times as often, since [load control works worse](where-the-time-goes.md#the-full-rack) over a slow link |

A dagger marks a figure of an earlier build.

## The same traffic at a bare pager's costs

These are estimates from measured counts. The counts are medians of three runs of an older pager, from [results](results). The costs are [the bare pager's](the-roofline.md): 16.5 µs for a miss where one thread runs at a time, 30.5 µs in each of four threads otherwise,
and 473,000 a second for all other pages. They are added to the native time, as if nothing overlapped.

| Job | Cache | Native, s | Misses, thousands | Pages, millions | Slowdown in those runs | At the bare pager's costs |
|---|---|---|---|---|---|---|
| sort | 50% | 5.9 | 12 | 0.29 | 1.5 | 1.1 |
| polars | 50% | 3.2 | 6 | 0.20 | 1.4 | 1.1 |
| matmul | 50% | 2.4 | 51 | 0.44 | 2.3 | 1.5 |
| xz | 50% | 3.5 | 33 | 0.28 | 2.1 | 1.3 |
| duckdb | 50% | 3.2 | 39 | 0.64 | 2.4 | 1.5 |
| sqlite | 50% | 4.8 | 198 | 0.82 | 3.0 | 1.9 |
| pagerank | 50% | 2.6 | 30 | 1.23 | 2.7 | 2.1 |
| jvm | 50% | 5.1 | 46 | 0.53 | 2.0 | 1.3 |
| pool | 50% | 3.8 | 6 | 0.50 | 2.9 | 1.3 |
| network | 25% | 3.0 | 4,012 | 5.92 | 18.6 | 12.4 |
| phrases | 25% | 2.2 | 2,375 | 5.40 | 18.5 | 12.1 |
| align | 25% | 3.0 | 4,595 | 10.32 | 18.9 | 16.5 |
| reports | 25% | 2.1 | 1,745 | 4.69 | 25.5 | 10.4 |
| build | 25% | 3.4 | 42 | 0.54 | 4.4 | 1.4 |
| search | 25% | 2.7 | 1,402 | 4.27 | 21.6 | 11.7 |
| embeddings | 25% | 2.0 | 799 | 3.81 | 12.5 | 7.3 |
| sessions | 25% | 1.7 | 6 | 0.67 | 7.2 | 1.8 |
| postgres | 50% | 6.9 | 86 | 0.81 | 8.7 | 1.3 |

`join` never ended in time, so it has no counts. The estimate leaves out that xz and the pool lose CPUs when their threads take turns.

## Suspected regressions

Timing against `396d2f9b` had left [three doubts](where-the-time-goes.md#after-the-work-on-bulk-moves-and-long-loops). We compared counts with `3df8e4c0` at 25%, on six CPUs of a machine with five times more work than CPUs. **None is a regression, as far as counts can tell.**

| Doubt | Finding |
|---|---|
| xz took 19% longer | Its native runs beside those took 11 to 37% longer too, and its ratios in the two calm runs were 3.25 and 3.40, against 3.55 to 4.18. In the series before, though, they were 3.82 and 3.94, against 3.12 and 3.46. It runs one thread at a time, so its time follows the host's speed. Load control's rules have not changed. Here the new build missed 36,000 and 48,000 times and fetched 0.9 and 1.8 GiB, and the old one 31,000 and 39,000 times, with 1.1 and 1.4 GiB. Both grew with the machine's load, so these runs could not show a difference of a fifth |
| Sort fetches either 8 or 13 GB | It [did so before](forecasts.md#what-bounds-sort-and-why-it-is-bimodal), by the order in which it runs its own merges. Here the old build fetched 12.2 GiB, and the new one 12.0 |
| PageRank is sometimes slow | Its slow runs were of builds before [the fix for long loops](bugs/long-loops-were-left-to-episodes.md), the old one among them. Here the new build fetched its usual 3.5 million pages, and took 96 s. The old one was stopped after 150 s. Each ran once, under a load that varied |

## A compute monitor of 109 MB

One run of the nine printed that figure for the monitor, whose allowance is 64 MiB and 0.5% of its jobs' memory. We suspected the buffers of bulk moves, and sampled the monitor, the shim and the job apart, ten times a second. **Nothing outgrows its bound.**
The printed figure is all that the monitor and its shims hold, and so includes buffers that other bounds pay for.

| Peak MiB at 25% | The printed figure | Which was |
|---|---|---|
| PageRank | 93 | A shim of 34, and a monitor that held 14 until the job's last second. Writing the output then took it to 57. Files' write buffers may take 40, of the 256 for file data |
| DuckDB | 83 | A monitor of 16, and a shim of 21 to 38 with a short rise to 62. Evictions' buffers may take 32 of that. The monitor too rose once, to 40 |
| Polars | 80, 76 | A monitor of 14 and a shim of up to 60, of which 26 were huge pages, as evictions' buffers are. Those come out of the cache: the job and its shim together never held more than 26 above it |

The job, its shim and the monitor together were at most 40 to 46 MiB over the cache in sort and Polars, and in PageRank until it wrote. The run of 109 was not sampled. A large shim and full write buffers at one moment would explain it.
