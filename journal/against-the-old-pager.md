# Against the old pager

The rebuilt pager had to leave no group slower than `2a0fa89`, and to reach 3x at a 25% cache. This is `9bff0d7`, timed alternately with that commit and with `baseline`, three pairs each.
Each job had an 8-CPU EPYC virtual machine, and seventeen ran at once on hosts that we shared. One build's runs of a job differ by up to twice, and native runs by a third. [The old pager's runs](results/old-pager.json) are beside the others.

| Geometric mean of medians (of the worst) | | 125% | 50% | 25% |
|---|---|---|---|---|
| The nine jobs | Now | 1.08 (1.15) | 2.26 (2.65) | 6.64 (7.44) |
| | `2a0fa89` | 1.08 (1.18) | 2.13 (2.51) | 6.91 (8.43) |
| | `baseline` | 1.58 (1.75) | >4.91 (>5.85) | >15.25 (>16.96) |
| Hard | Now | 1.08 (1.20) | >8.75 (>9.97) | >15.69 (>16.98) |
| | `2a0fa89` | 1.28 (1.42) | >7.94 (>10.07) | >17.04 (>19.29) |
| Set aside | Now | 1.72 (1.93) | 8.31 (9.29) | 12.54 (13.45) |
| | `2a0fa89` | 2.08 (2.26) | 7.49 (7.76) | 13.71 (17.23) |
| Everyday | Now | 1.39 (1.53) | >2.40 (>2.67) | >3.51 (>4.07) |
| | `2a0fa89` | 1.67 (1.95) | >2.47 (>2.83) | >3.97 (>4.33) |

Each run is divided by a native run of its own, which adds that one's noise. The same runs in seconds, now and before:

| | 125% | 50% | 25% |
|---|---|---|---|
| The nine jobs | 3.7, 3.8 | 8.0, 8.2 | 23.5, 24.3 |
| Hard | 3.2, 3.6 | 25.2, 25.6 | 46.1, 53.0 |
| Set aside | 3.5, 4.1 | 15.9, 16.5 | 26.0, 29.8 |
| Everyday | 8.4, 10.5 | 14.3, 16.2 | 21.4, 24.2 |

So at 50% three groups are 6 to 11% slower by ratio, and 2 to 4% faster by the clock. We took that for even, [wrongly](#after-two-more-changes). **The main number did not move beyond the noise.**
What did move is the cost of a cache that fits, for programs that fork or map often, and PageRank at 25% (14.8x from 22.1x). At 50% and 25% the matrix product is slower in every comparison that we made, by up to a third, and we have not found why.

The large jobs had one run of each build, on a 32-CPU machine, against one native run. Time ran out during `corpus`.

| Now; `2a0fa89` | 125% | 50% | 25% |
|---|---|---|---|
| warehouse | 1.20; 1.15 | 2.42; 2.48 | Both stopped at 3.68 |
| training | 1.02; 1.03 | 1.17; 1.12 | 1.31; 1.27 |
| corpus | 1.06; 0.96 | Stopped at 3.45; not run | Not run |

Four of those six finished pairs have the new pager slower, by 3 to 10%. Single runs cannot tell that from noise. The storm, on that machine, gave 104,900 misses a second against 61,600.

## The designs that were built for it

| Design | Result |
|---|---|
| [Reads by datagram](reading-by-datagram.md) | Kept: about 4 µs a miss, and encryption costs little |
| [Copy on write at the kernel's speed](metering-copies.md) | Kept: a worker for each task went from 8x to 1x, when it fits |
| [The supervisor on its caller's CPU](supervising-calls.md#following-a-thread) | Kept: LightGBM went from 1.7x to 1.3x, when it fits |
| [Following pointers](hiding-a-miss.md) | Removed: half the faults for one job, and no less time |
| [Fetching while the thread runs](hiding-a-miss.md) | Removed: slower |

Runahead inside the job's address space, and one cached copy for forked relatives, were not built.

## After two more changes

These runs showed that [clusters had lost their measure of what a guess costs](replaying-jobs.md#what-it-found). `dcbf185` mends that, and sets aside [a second buffer for write-back](hiding-a-miss.md#more-buffers-for-write-back).

That build then ran alternately with `2a0fa89` on a 32-CPU machine, three racks side by side and three pairs each. The runs at 25% met a host that was short of CPUs, passed our time limit and were lost. Those at 50% had a quiet one:

| Median | sort | polars | matmul | xz | duckdb | sqlite | pagerank | jvm | pool | Geometric mean | `network` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Now | 1.65 | 1.32 | 2.50 | 1.92 | 2.07 | 4.34 | 2.60 | 1.83 | 2.67 | **2.20** | 5.45 |
| `2a0fa89` | 1.39 | 1.13 | 2.10 | 1.62 | 2.11 | 4.21 | 2.14 | 1.87 | 2.99 | **2.02** | 5.34 |

`network` is even again. But **at 50% the nine jobs are slower than with the old pager: by 9% in ratio, and 6% in seconds.** Most of it is the matrix product (27% in seconds), PageRank (15%) and xz (13%).
PageRank fetches 4.6 GB where it fetched 3.6, and [the rule for loops](replacement.md#loops), which replay told us to delete, once saved it about that much. Replay cannot see continuous runahead, so try that first.
