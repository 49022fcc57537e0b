# Figures of earlier builds

The manual once gave all of these. They come from several builds and machines, so they should not be compared with each other or with [today's](../docs/performance.md).
We keep them because other pages here reason from them, and because some have not been measured again, such as swap, the floor and the large jobs. The raw runs are in [results](results).

## Slowdown

Slowdown is a job's time on the rack over its time on plain Linux with the same four cores. The cache is a share of the
job's native peak, and `auto` leaves it to the compute node. [The rules](../docs/internals/benchmarks.md) say how it is kept honest.

The tables below are from an older pager, on noisy hosts.
[The journal](against-the-old-pager.md) compares it with the pager before.

The tables come from one build, from just before [two small changes](against-the-old-pager.md#after-two-more-changes) to the cache, with the runs of that command spread over a machine for each job, so that four CPUs served all other nodes. They leave out a cache of 10%.
Swap and the floor were measured earlier, and do not depend on our build. Every run on the rack that ended gave the right output. The time limit was 75 s for the nine jobs, and 90 s for the others.

![Slowdown against cache size, for each job](results/slowdown.svg)

Each job had a virtual machine with 8 AMD EPYC CPUs, on a shared and noisy host. Pairs of runs: 3.
Median slowdown, and the worst in brackets. Links were authenticated but not encrypted.
`>` marks a run stopped at the time limit, and `!` one that broke the cache's bound.
Transparent huge pages were set to `madvise`.

| rack                    | 125%        | 75%         | 50%         | 25%           | auto        |
| ----------------------- | ----------- | ----------- | ----------- | ------------- | ----------- |
| sort                    | 1.00 (1.08) | 1.22 (1.25) | 1.43 (1.50) | 6.86 (6.94)   | 1.10 (1.14) |
| polars                  | 0.97 (1.08) | 1.17 (1.30) | 1.46 (1.47) | 2.07 (2.34)   | 1.06 (1.19) |
| matmul                  | 1.00 (1.12) | 1.92 (2.00) | 2.28 (2.63) | 6.03 (7.06)   | 1.18 (1.22) |
| xz                      | 1.01 (1.08) | 1.56 (1.59) | 2.18 (2.30) | 4.36 (5.74)   | 1.03 (1.06) |
| duckdb                  | 1.28 (1.40) | 1.68 (1.84) | 2.61 (3.61) | 8.06 (8.53)   | 1.46 (1.63) |
| sqlite                  | 1.12 (1.13) | 2.03 (2.47) | 3.22 (4.31) | 5.83 (6.25)   | 1.25 (1.60) |
| pagerank                | 1.09 (1.15) | 1.31 (1.47) | 3.44 (4.54) | 14.76 (17.64) | 1.26 (1.47) |
| jvm                     | 1.07 (1.09) | 1.27 (1.37) | 1.94 (2.10) | 7.66 (8.56)   | 1.11 (1.14) |
| pool                    | 1.26 (1.32) | 2.22 (2.43) | 2.70 (3.23) | 12.66 (13.21) | 1.50 (1.58) |
| **streaming four**      | 0.99 (1.09) | 1.44 (1.51) | 1.79 (1.91) | 4.39 (5.07)   | 1.09 (1.15) |
| **geometric mean of 9** | 1.08 (1.15) | 1.56 (1.69) | 2.26 (2.65) | 6.64 (7.44)   | 1.21 (1.32) |

| hard: rack              | 125%        | 50%             | 25%             |
| ----------------------- | ----------- | --------------- | --------------- |
| network                 | 0.96 (1.07) | 11.37 (13.25)   | 20.36 (22.67)   |
| phrases                 | 1.20 (1.22) | 6.51 (6.91)     | 16.57 (19.50)   |
| align                   | 0.99 (1.03) | 7.65 (8.66)     | 17.78 (19.59)   |
| join                    | 0.93 (1.14) | >22.77 (>23.43) | >20.45 (>21.97) |
| reports                 | 1.16 (1.35) | 16.34 (19.55)   | 25.71 (26.58)   |
| build                   | 1.26 (1.46) | 2.13 (2.70)     | 4.72 (4.74)     |
| **geometric mean of 6** | 1.08 (1.20) | >8.75 (>9.97)   | >15.69 (>16.98) |

| set-aside: rack              | 125%        | 50%           | 25%             |
| ---------------------------- | ----------- | ------------- | --------------- |
| search                       | 1.30 (1.33) | 11.54 (14.35) | 22.12 (23.19)   |
| embeddings                   | 1.08 (1.23) | 7.27 (7.62)   | 12.47 (12.94)   |
| sessions                     | 3.60 (4.37) | 6.85 (7.34)   | 7.15 (8.11)     |
| **geometric mean of 3**      | 1.72 (1.93) | 8.31 (9.29)   | 12.54 (13.45)   |
| **with the other hard jobs** | 1.26 (1.40) | >8.60 (>9.74) | >14.56 (>15.71) |

| everyday: rack          | 125%        | 50%             | 25%             |
| ----------------------- | ----------- | --------------- | --------------- |
| pandas                  | 1.13 (1.25) | 1.42 (1.63)     | 2.06 (2.28)     |
| spark                   | 1.26 (1.44) | 1.53 (1.72)     | 2.43 (2.78)     |
| dask                    | 1.58 (1.76) | 2.36 (2.64)     | 4.22 (4.93)     |
| lightgbm                | 1.27 (1.32) | 1.51 (1.53)     | 2.38 (2.62)     |
| postgres                | 1.84 (1.98) | >10.35 (>12.01) | >10.60 (>13.61) |
| **geometric mean of 5** | 1.39 (1.53) | >2.40 (>2.67)   | >3.51 (>4.07)   |

| encrypted               | 125%        | 50%         | 25%           |
| ----------------------- | ----------- | ----------- | ------------- |
| sort                    | 1.02 (1.18) | 1.53 (1.54) | 7.08 (9.55)   |
| polars                  | 0.89 (1.16) | 1.68 (1.88) | 2.51 (2.75)   |
| matmul                  | 0.87 (1.22) | 2.24 (2.27) | 7.78 (7.91)   |
| xz                      | 1.08 (1.13) | 2.11 (2.12) | 3.79 (4.03)   |
| duckdb                  | 1.06 (1.22) | 2.54 (2.74) | 7.49 (7.66)   |
| sqlite                  | 1.06 (1.15) | 3.73 (3.79) | 7.42 (7.43)   |
| pagerank                | 1.00 (1.16) | 2.98 (2.99) | 14.22 (14.67) |
| jvm                     | 1.02 (1.21) | 1.97 (2.21) | 8.69 (9.00)   |
| pool                    | 1.02 (1.11) | 2.99 (3.97) | 11.25 (17.43) |
| **streaming four**      | 0.96 (1.17) | 1.87 (1.93) | 4.78 (5.38)   |
| **geometric mean of 9** | 1.00 (1.17) | 2.33 (2.50) | 7.00 (7.82)   |

| rack losing a memory node | 50%         |
| ------------------------- | ----------- |
| sort                      | 1.76 (2.01) |
| polars                    | 1.43 (1.57) |
| matmul                    | 2.30 (2.36) |
| xz                        | 1.84 (2.08) |
| duckdb                    | 2.14 (2.50) |
| sqlite                    | 3.12 (3.35) |
| pagerank                  | 3.11 (3.36) |
| jvm                       | 1.83 (2.16) |
| pool                      | 2.74 (2.75) |
| **streaming four**        | 1.81 (1.98) |
| **geometric mean of 9**   | 2.18 (2.39) |

With no `--cache`, -8% of the mix jobs' peak memory stayed off the compute node, and -6% of their mean over time.

| at 25%     | native s | rack s | CPU s: native | job  | compute | memory | storage | manager | faults  | misses  | fetched MiB | written MiB | fault p50 µs | p99 µs | max µs |
| ---------- | -------- | ------ | ------------- | ---- | ------- | ------ | ------- | ------- | ------- | ------- | ----------- | ----------- | ------------ | ------ | ------ |
| sort       | 5.4      | 35.8   | 11.6          | 19.7 | 92.4    | 86.8   | 5.6     | 2.2     | 99489   | 80408   | 12018       | 1193        | 64           | 7583   | 99327  |
| polars     | 2.7      | 6.2    | 7.7           | 9.1  | 11.9    | 12.7   | 0.8     | 0.5     | 30396   | 26330   | 3124        | 3002        | 72           | 3151   | 53247  |
| matmul     | 2.5      | 13.9   | 9.6           | 18.3 | 33.9    | 41.2   | 1.2     | 0.9     | 154575  | 109411  | 9735        | 7802        | 64           | 1599   | 171007 |
| xz         | 3.8      | 16.3   | 13.9          | 16.4 | 11.9    | 12.2   | 1.3     | 0.9     | 60765   | 45712   | 1113        | 1019        | 21           | 1391   | 99839  |
| duckdb     | 3.3      | 26.7   | 12.0          | 25.6 | 74.0    | 79.8   | 2.8     | 2.2     | 272908  | 181248  | 8948        | 4850        | 68           | 2383   | 99839  |
| sqlite     | 5.4      | 29.2   | 5.4           | 10.1 | 52.8    | 68.5   | 2.5     | 1.8     | 419732  | 409504  | 5175        | 2449        | 25           | 319    | 20479  |
| pagerank   | 2.0      | 32.0   | 5.2           | 17.9 | 97.6    | 92.2   | 2.6     | 1.5     | 136081  | 75086   | 18195       | 13388       | 39           | 3951   | 28415  |
| jvm        | 5.6      | 43.8   | 18.2          | 39.3 | 124.9   | 133.7  | 3.0     | 2.7     | 1136880 | 1095652 | 22657       | 14642       | 59           | 1183   | 29183  |
| pool       | 3.2      | 39.9   | 6.5           | 15.1 | 86.8    | 114.7  | 2.2     | 2.0     | 764838  | 683845  | 8947        | 2685        | 22           | 279    | 174079 |
| network    | 3.0      | 56.6   | 7.8           | 50.4 | 168.9   | 174.1  | 3.0     | 2.8     | 4052207 | 4011642 | 23135       | 1289        | 24           | 228    | 18687  |
| phrases    | 2.2      | 41.0   | 7.9           | 31.5 | 128.5   | 132.9  | 1.5     | 1.4     | 2414461 | 2375425 | 21094       | 9418        | 21           | 313    | 35071  |
| align      | 3.0      | 57.4   | 10.9          | 52.7 | 168.3   | 173.0  | 3.8     | 2.5     | 4596985 | 4594600 | 40326       | 543         | 25           | 160    | 10687  |
| join       | 4.4      | 90.0   | 4.4           | 19.9 | 230.9   | 277.5  | 3.7     | 3.5     | -       | -       | -           | -           | -            | -      | -      |
| reports    | 2.1      | 52.9   | 4.8           | 19.6 | 143.3   | 168.8  | 2.2     | 1.8     | 2120588 | 1744696 | 18306       | 4051        | 21           | 319    | 122367 |
| build      | 3.4      | 15.2   | 12.3          | 14.2 | 16.4    | 17.3   | 1.4     | 1.3     | 46535   | 41788   | 2103        | 1077        | 42           | 14655  | 100863 |
| search     | 2.7      | 58.8   | 4.2           | 21.4 | 151.7   | 189.9  | 2.1     | 2.2     | 1436193 | 1401939 | 16674       | 6266        | 21           | 369    | 64255  |
| embeddings | 2.0      | 24.5   | 7.2           | 19.3 | 75.1    | 79.9   | 2.0     | 1.2     | 801486  | 798552  | 14890       | 924         | 25           | 1799   | 14719  |
| sessions   | 1.7      | 12.2   | 5.8           | 9.8  | 15.9    | 9.9    | 6.8     | 0.8     | 8712    | 5811    | 2609        | 2761        | 180          | 7583   | 98815  |
| pandas     | 2.5      | 5.0    | 2.9           | 3.3  | 7.3     | 7.9    | 0.5     | 0.3     | 16977   | 14594   | 1089        | 1376        | 26           | 1767   | 38911  |
| spark      | 13.5     | 33.1   | 34.7          | 53.4 | 52.5    | 71.9   | 3.0     | 1.8     | 242997  | 214892  | 8626        | 4115        | 86           | 1951   | 43263  |
| dask       | 5.2      | 22.3   | 16.5          | 27.2 | 50.7    | 54.4   | 3.6     | 1.5     | 324932  | 292177  | 7179        | 6872        | 45           | 1975   | 100351 |
| lightgbm   | 5.8      | 13.5   | 19.1          | 30.1 | 11.7    | 13.5   | 1.3     | 0.9     | 34936   | 15191   | 2575        | 1233        | 25           | 3951   | 24959  |
| postgres   | 8.5      | 90.0   | 10.1          | 26.7 | 89.4    | 157.4  | 11.0    | 5.4     | -       | -       | -           | -           | -            | -      | -      |

The `baseline` commit:

| rack                    | 125%        | 50%             | 25%             |
| ----------------------- | ----------- | --------------- | --------------- |
| sort                    | 1.64 (1.73) | 2.35 (2.46)     | >13.79 (>15.89) |
| polars                  | 1.20 (1.25) | 1.55 (1.70)     | 2.69 (2.79)     |
| matmul                  | 1.27 (1.33) | 5.27 (7.16)     | 17.78 (18.12)   |
| xz                      | 1.06 (1.25) | >18.32 (>20.03) | >19.21 (>22.19) |
| duckdb                  | 1.52 (1.67) | 3.44 (4.33)     | >21.69 (>24.94) |
| sqlite                  | 2.63 (2.91) | 11.47 (11.91)   | >16.87 (>21.85) |
| pagerank                | 1.14 (1.17) | 4.66 (6.37)     | >30.83 (>31.08) |
| jvm                     | 1.09 (1.41) | 2.27 (2.78)     | >16.07 (>17.05) |
| pool                    | 4.72 (5.46) | 11.23 (14.65)   | >19.44 (>22.50) |
| **streaming four**      | 1.28 (1.38) | >4.33 (>4.95)   | >10.61 (>11.56) |
| **geometric mean of 9** | 1.58 (1.75) | >4.91 (>5.85)   | >15.25 (>16.96) |

On other hosts, one for each case, against their own native runs:

| swap to zram            | 50%                      | 25%                      |
| ----------------------- | ------------------------ | ------------------------ |
| sort                    | 1 of 3 failed, best 2.65 | 3 of 3 failed            |
| polars                  | 2.05 (2.10)              | 4.79 (5.44)              |
| matmul                  | 1.98 (2.25)              | 2 of 3 failed, best 9.95 |
| xz                      | 3 of 3 failed            | 3 of 3 failed            |
| duckdb                  | 2.30 (2.62)              | 1 of 3 failed, best 5.54 |
| sqlite                  | 1 of 3 failed, best 2.71 | 2 of 3 failed, best 5.40 |
| pagerank                | 2 of 3 failed, best 6.49 | 3 of 3 failed            |
| jvm                     | 1 of 3 failed, best 1.86 | 3 of 3 failed            |
| pool                    | 3.32 (3.38)              | 6.20 (6.28)              |
| **streaming four**      | failed (failed)          | failed (failed)          |
| **geometric mean of 9** | failed (failed)          | failed (failed)          |

| swap to disk            | 50%                      | 25%                       |
| ----------------------- | ------------------------ | ------------------------- |
| sort                    | 2.85 (3.20)              | 2 of 3 failed             |
| polars                  | 2.29 (2.86)              | 5.89 (8.15)               |
| matmul                  | 3.48 (4.51)              | 2 of 3 failed, best 18.13 |
| xz                      | 3 of 3 failed            | 3 of 3 failed             |
| duckdb                  | 3.63 (4.10)              | 9.35 (11.05)              |
| sqlite                  | 6.93 (7.09)              | >14.83 (>18.49)           |
| pagerank                | 3 of 3 failed            | >38.96 (>51.59)           |
| jvm                     | 1 of 3 failed, best 1.51 | 1 of 3 failed             |
| pool                    | 7.39 (9.48)              | 17.58 (18.17)             |
| **streaming four**      | failed (failed)          | failed (failed)           |
| **geometric mean of 9** | failed (failed)          | failed (failed)           |

| floor, prefetching / on demand (misses, fetched) | 125%               | 75%                          | 50%                         | 25%                           | 10%                           |
| ------------------------------------------------ | ------------------ | ---------------------------- | --------------------------- | ----------------------------- | ----------------------------- |
| sort                                             | 1.00 / 1.00 (0, 0) | 1.00 / 1.00 (0, 0)           | 1.01 / 1.02 (2945, 216.3M)  | 1.15 / 2.43 (483058, 3.8G)    | 1.61 / 5.19 (1359279, 17.1G)  |
| polars                                           | 1.00 / 1.00 (0, 0) | 1.00 / 1.00 (0, 0)           | 1.00 / 1.00 (0, 0)          | 1.05 / 1.05 (2867, 602.2M)    | 1.23 / 2.31 (366297, 4.3G)    |
| matmul                                           | 1.00 / 1.00 (0, 0) | 1.02 / 1.16 (47340, 211.4M)  | 1.03 / 1.33 (97313, 424.6M) | 1.16 / 3.54 (783384, 3.3G)    | 1.33 / 6.63 (1746001, 7.4G)   |
| xz                                               | 1.00 / 1.00 (0, 0) | 1.01 / 1.04 (14759, 82.7M)   | 1.15 / 3.63 (935963, 4.0G)  | 2.16 / 14.56 (4690901, 32.8G) | 3.87 / 23.36 (7369965, 82.1G) |
| duckdb                                           | 1.00 / 1.00 (0, 0) | 1.03 / 1.04 (2469, 381.8M)   | 1.08 / 1.10 (6814, 1005.5M) | 1.16 / 1.29 (46453, 2.3G)     | 2.12 / 16.37 (4858551, 26.6G) |
| sqlite                                           | 1.00 / 1.00 (0, 0) | 1.03 / 1.18 (24107, 180.4M)  | 1.08 / 1.50 (66377, 626.0M) | 1.17 / 2.10 (147824, 1.5G)    | 1.51 / 3.35 (292242, 5.7G)    |
| pagerank                                         | 1.00 / 1.00 (0, 0) | 1.01 / 1.01 (48, 68.1M)      | 1.09 / 1.10 (1603, 1009.0M) | 1.31 / 1.43 (23841, 4.0G)     | 1.55 / 1.72 (31403, 7.6G)     |
| jvm                                              | 1.00 / 1.00 (0, 0) | 1.00 / 1.00 (0, 0)           | 1.00 / 1.00 (0, 0)          | 1.07 / 1.81 (347692, 2.1G)    | 1.38 / 4.88 (1638823, 12.9G)  |
| pool                                             | 1.00 / 1.00 (0, 0) | 1.09 / 1.65 (114828, 709.6M) | 1.20 / 3.04 (377786, 1.8G)  | 1.37 / 5.97 (939942, 4.1G)    | 1.61 / 9.76 (1667414, 7.7G)   |

### Large jobs

```sh
sk-bench slowdown --group large --caches 125,50,25
```

These have 16 CPUs, of a virtual machine with 32. **Each figure is one run,** divided by a single native run, with a time limit of 240 s. Every run that ended gave the right output.

| | Native peak | Native s | 125% | 50% | 25% |
|---|---|---|---|---|---|
| warehouse | 21.7G | 65 | 1.20 | 2.42 | >3.68 |
| training | 24.4G | 122 | 1.02 | 1.17 | 1.31 |
| corpus | 23.7G | 70 | 1.06 | >3.45 | Not run |
| **geometric mean** | | | 1.09 | >2.14 | |

### Other conditions

| The nine jobs, geometric mean (worst) | 125% | 50% | 25% |
|---|---|---|---|
| As above | 1.08 (1.15) | 2.26 (2.65) | 6.64 (7.44) |
| Encrypted links, timed alternately with that | 1.00 (1.17) | 2.33 (2.50) | 7.00 (7.82) |
| Transparent huge pages for every program, as on stock Debian | 1.22 (1.28) | 2.36 (2.82) | 6.39 (7.31) |
| At least 30 µs more in each round trip (`sk-bench distant`, which left the other nodes two CPUs) | | | 8.98 (10.27) |

### Reading these

- **Figures near 1** owe something to huge pages. The pager fills first touches with them, which these kernels give only to programs that ask.
  That flatters the columns for 125% and `auto`, and makes jobs up to a quarter larger.
- **CPU seconds** of compute and memory nodes include polling. On a compute node that uses only time that the job leaves idle.
- **Fault percentiles** include runahead and the holds of load control. They also include stores that merely met an
  eviction, which is why some medians are shorter than a fetch.
- **Swap's failures** are mostly the kernel killing the job, which is no win in speed. Where zram finishes, it is often as fast as the rack or faster, and twice as fast for the pool at 25%.
- **The floor** cannot see repeats within 25 ms, so it is [far too low](the-floor.md) where a job probes a large
  table, as PageRank does while it builds its graph. It also takes the threads to run together, which is why
  [load control](load-control.md) puts xz below its floor on demand.

### The bottleneck

A miss costs [14 to 23 µs without its fetch](rebuilding-the-pager.md#what-a-miss-must-cost), nearly all in the kernel. So only fewer misses, or more
of them at once, can reach the target.

| Jobs | What is left |
|---|---|
| The pool, the JVM, SQLite, and most hard jobs | Misses that [runahead](../docs/internals/runahead.md) cannot foresee, each of which waits for a whole round trip |
| PageRank, sort, DuckDB, the matrix product | Millions of scattered pages, each installed and evicted by itself |
| xz | One thread runs where four did |
| `reports` | Each forked worker fetches its own copy of what its parent has no room for |
| PostgreSQL | Shared memory, whose misses go through FUSE |
| `sessions`, with a cache that fits | Reading its mapped input from storage nodes, where the native run has it cached |

### Forked workers and shared memory

These are newer than the tables above: single runs on a busy host, from `sk-bench slowdown --jobs pool,reports,postgres`. Peaks are taken with the processes stopped, which gives `reports` 518M where the tables have 410M.

| Seconds | Native | 125% | 100% | 75% | 50% | 25% |
|---|---|---|---|---|---|---|
| pool | 3.6 | | | 8.0 | 12.3 | 28.9 to 37.8 |
| reports | 4.1, which is probably too slow | 3.7 | 7.8 | 20.7 to 30.6 | | |
| postgres | 8.3 | 11.2 | | | 35.6 | |

## Files

`sk-bench files --pairs 1`, five times at `262f057` on one host that ran nothing else (a virtual machine with 32 AMD EPYC cores). Three
storage nodes share its one disk, jobs and compute monitors have four cores, and links are authenticated but not encrypted. Each figure is the
median, with the range in brackets.

| | Rack | The host, in the same run | Target | |
|---|---|---|---|---|
| Cold sequential read of 1 GiB | 1.33 GB/s (1.21 to 1.63) | 56% (46 to 84) of a loopback TCP copy | 50% | Met in three runs of five |
| Write and `fsync` of 1 GiB | 0.55 GB/s (0.53 to 0.80) | 74% (67 to 87) of three copies on the same disk | 70% | Met in four runs of five |
| Creating 4 KiB files, 128 threads on 4 nodes | 5,530 a second (4,700 to 6,670) | 130,000, not synced | 5,000 | Met in four runs of five |
| Creating empty files, the same | 8,610 a second (7,420 to 10,700) | 129,000, not synced | 5,000 | Met |
| 4 KiB and `fsync`, p50 | 2.04 ms (1.91 to 2.05) | 0.44 ms (0.37 to 0.56) | | |
| 4 KiB and `fsync`, p99 | 5.1 ms (4.2 to 6.7) | 2.4 ms (1.2 to 2.8) | | |
| One `write` of 8 KiB | 33 µs on `/rack`, 16 µs on `/tmp` | 6 µs | | |

Runs [differ more than builds do](file-speed.md#a-slip-that-was-probably-none). The last three were slower than the first two in every
row, and in them the machine's CPUs waited about 4 s for their own host's. The loopback copy itself ranged from 1.95 to 2.89 GB/s.

A cold read is that fast only for one file at a time on a node, and while one of the job's cores is idle, because the monitor makes the
kernel's cache pages there. Without that an earlier build read 1.18 GB/s (0.93 to 1.38), or 36%. On a busy Xeon host, whose loopback is faster, a build
before `8eabb19` reached 31 to 39%. The compute monitor spends 1.3 CPU seconds on a gigabyte, read or written.
[The journal](file-speed.md) says what was tried.

### Small files, mappings and databases

`sk-bench file-work --tree /usr/include`, on eight cores of a busy virtual machine with 32 AMD EPYC cores and Linux 7.3. Four are the job's. Only the crates for files were fully optimised.
Each figure is the median of three pairs, or two for `git`, with the range. The host's files are always in its cache.

| Against the local disk | Host, s | Rack, s | Now | Target | |
|---|---|---|---|---|---|
| `import pandas, sklearn`, cold | 1.18 | 4.46 | 3.8x (3.1 to 4.0) | 2x | **Missed** |
| The same, warm | 1.34 | 2.63 | 2.0x (1.8 to 2.0) | 1.3x | **Missed** |
| `tar x` of 5,000 files | 0.33 | 1.60 | 4.8x (3.1 to 7.3) | 5x | Met in two pairs of three |
| `ls -lR` of them, five times | 0.21 | 0.50 | 2.5x (2.3 to 3.2) | 2x | **Missed** |
| `grep -r` of them, on another node | 0.10 | 2.19 | 23x (23 to 29) | | |
| `rm -r` of them, on that node | 0.18 | 1.09 | 5.9x (5.7 to 6.1) | 2x | **Missed** |
| `git clone` | 0.73 | 3.08 | 4.3x (2.4 to 6.2) | 2x | **Missed** |
| `git status`, ten times | 0.20 | 1.37 | 7.0x (6.2 to 7.8) | 4x | **Missed** |
| The same once, after a pause | 0.02 | 0.30 | 14x (12 to 16) | | |
| 10,000 writes of 8 KiB | 0.05 | 0.20 | 4.0x (3.4 to 4.7) | 5x | Met |
| 1,000 times `echo >> log`, in a new folder | 0.014 | 1.41 | 96x (94 to 110) | 15x | **Missed** |
| The same a second later, to a log in many pieces | 0.012 | 0.33 | 27x (25 to 44) | 15x | **Missed** |
| 500 files written and renamed, in a new folder | 0.15 | 1.73 | 12x (7 to 16) | | |
| 200 SQLite commits | 0.29 | 2.44 | 7.8x (5.5 to 8.9) | 3x | **Missed** |
| 3,000 small files in `/tmp` | 0.36 | 1.67 | 4.4x (4.2 to 5.8) | 5x | Met in two pairs of three |
| 512 MiB to `/tmp` and back | 0.18 | 0.60 | 3.7x (3.3 to 6.6) | 3x | **Missed** |

| On a login machine, in one run | Files a second | Target | |
|---|---|---|---|
| `rsync -a` out | 1,380 | 1,000 | Met |
| `cp -a` in, with [`--write-behind`](../docs/files.md#copying-trees-in-and-out) | 460 | 1,000 | **Missed** |
| `rsync -a` in, the same | 300 | 1,000 | **Missed** |

Making, listing and removing 1,000 names took 0.54 s in a folder of 200,000, and 0.51 s in folders of 1,000. That is one run, with the whole rack on two overloaded cores.

The rows below are from an earlier build, alone on that machine.

| Against the local disk | Host, s | Rack, s | Then | Target | |
|---|---|---|---|---|---|
| `pip install` | 2.01 | 4.24 | 2.1x (2.0 to 2.1) | 3x | Met |
| pgbench, 1,000 transactions, and the share of the rate, beside three other racks | 0.37 | 0.98 | 38% (27 to 40) | 60% | **Missed** |
| Random rows of a mapped file | 0.023 | 0.026 | 1.13x (0.99 to 1.22) | 1.5x | Met |
| A cold private mapping, against 0.194 s for `read` on the rack | | 0.231 | 1.19x | 1.3x | Met |
| `tar x` of 3,000 files, on Linux 7.3, between machines 1.1 ms apart | | 1.34 (1.05 to 1.44) | | 3 s | Met |

Beside three other racks the private mapping took 1.34x.

DuckDB's spill to `/tmp` took 64 s against the host's 26, in one pair on Linux 7.3. That is **2.4x** for a target of 1.5x. An earlier build took 1.4 to 1.6x on another machine. It needs about 20 GB of free disk.

What is left of the first rows is mostly the way from the program to the file client and back, [a dozen times for each file](small-files-measured.md#what-is-left). A commit of PostgreSQL's
costs one sync and a dozen wake-ups. [The journal](second-designs-for-files.md) has each row's designs and bottleneck, and other runs.

## Processes and system calls

`sk-bench calls`, with four cores for the job and its monitor. Each figure is the median of three runs on an 8-CPU virtual machine.

| µs | Natively | In a job | Target of 1 ms more |
|---|---|---|---|
| Fork and exit | 187 | 515 | Met |
| Fork, exec of a small program and exit | 768 | 1,942 | **Missed** |
| Fork and exit, from a paged process | 144 | 712 | Met |
| Fork, exec of a small program and exit, from a paged process | 794 | 2,260 | **Missed** |
| Fork, exec and exit, of a program that maps 64 MiB | 758 | 3,883 | **Missed** |
| Starting and joining a thread | 23 | 373 | |
| `mmap` and `munmap`, again and again | 4 | 56 | |
| `madvise(MADV_DONTNEED)`, again and again | under 1 | 22 | |
| `brk`, again and again | 3 | 14 | |

The paged parent here has evicted nothing. Since these runs, `execve` and `exit_group` have each got one more stop, and a futex call that is not private takes about 20 µs.

A call that comes alone, or among other threads' calls, takes four or five times as long. Nearly all of that is waking idle CPUs, twice for each stop in the supervisor.
[The journal](supervising-calls.md) says what was tried.

## Losing a memory node

```sh
sudo target/release/sk-bench failover    # and with --node-memory 1536M, which puts second copies on disk
```

**One host,** a virtual machine with 8 EPYC CPUs, links in the clear. A job of 4 GiB with a cache of 256 MiB touches random pages
on four threads as fast as it can, and dirties half. One of four memory nodes is killed or frozen, three times each. Every page is checked.

| | Target | Crash | Silence | With disks: crash | Silence |
|---|---|---|---|---|---|
| The job's longest stall, ms | 200; 1,500 | 17, 32, 25 | 1,028, 964, 1,028 | 156, 53, 45 | 776, 727, 696 |
| Repair of about 2 GB, in GB/s | 1 | 1.0 to 1.4 | **0.9** to 1.2 | **0.5 to 0.6** | **0.4 to 0.7** |
| Bytes moved, of those lost | 1.1 | 0.99 to 1.00 | 0.99 to 1.00 | 0.99 | 0.99 |
| The job's slowdown meanwhile | 1.25x | **4.6 to 5.6x** | **7.2 to 8.3x** | **6.0 to 7.4x** | **4.5 to 8.9x** |

**The slowdown is missed by far here,** where all the other nodes share four CPUs and [reads wait for one](repairing-pages.md#with-one-cpu-for-each-node). On [separate machines](#200-gb)
it was 2.7x. With 28 CPUs on one host, an older build repaired 2.2 GB/s and slowed the job by 27% at most. This one has not been timed on such a host.

The stall on silence is eviction, which must wait until the manager
has taken the node out of its chains.

For about a second after a loss is known, some pages have one copy. Each node shares groups with many others, so a second
loss in that window would kill most large jobs ([why we accept that](placement.md)). The window grows with a
node's contents, and shrinks with the number of survivors.

## Moves and checkpoints

`sk-bench pause --by move` or `--by checkpoint`, with `--memory` and `--cpus`, runs a job that keeps changing every page, with a cache of 25%. The whole rack had eight CPUs of one busy host.

| Job | A checkpoint pauses it for | A move pauses it for | It runs again after its node is killed in |
|---|---|---|---|
| 1 GiB, one CPU | 0.08 to 0.11 s | 0.13 to 0.21 s | 8.8 s |
| 8 GiB, four CPUs | 0.3 to 0.8 s | | 9.2 s |
| 16 GiB, four CPUs | | 1.0 to 1.6 s | |

Of the last column, 8.7 s are the wait for the old node. Writing 1 GiB to `/rack` and reading it back takes 3.3 to 6.0 s.

## Miss storms

```sh
sudo target/release/sk-bench storm --load uniform --cpus 16
sudo target/release/sk-bench storms --seconds 5
```

Misses are random 4 KiB pages, half of them dirtying, timed by the faulting threads. Every page is checked.

**One compute node misses its target** of 150,000 misses a second with a p99 of 1 ms, and eight times one CPU's rate. This is `sk-bench storm --cpus 1,16`, in three rounds of 2 s on 32 EPYC
CPUs that ran nothing else: the median, and the worst in brackets. The threads share all pages, and each address depends on the page before.

| | Misses a second | p50 | p99 |
|---|---|---|---|
| 2 threads on one CPU | 22,600 (22,300) | 61 µs | 0.84 ms (0.86) |
| 32 threads on 16 CPUs | **104,900** (102,100), or 4.6 times that | 251 µs | **1.22 ms** (1.27) |

About half of the 16 CPUs' time goes on the lock of the process's one userfaultfd, through which every fault and wake-up passes. [The journal](the-storm.md) says what was tried.

The rest of this section is from the pager before.

**Eight compute nodes** with two CPUs each storm on six memory nodes, with half of all touches on 6% of the pages. A quiet
job on a ninth misses once a millisecond. All other nodes share the remaining 14 CPUs. Six runs at `262f057`, three on each of two such hosts.
During two of them the machine's CPUs waited 88 and 136 s for their own host's, against 0.2 s at most in the others, so those two stand apart.

| | Misses a second, thousands | The storm's worst p99, ms | The quiet job's p99, ms | The same in the two disturbed runs | The busiest node's share, in all six |
|---|---|---|---|---|---|
| Calm | | | 0.29 to 0.32 | 0.42, 0.43 | |
| Storm | 190 to 207 | 1.1 to 1.3 | 0.24 to 0.29 | 0.94, **4.4** | 1.03 to 1.07 |
| One node stopped for 20 ms of every 25 | 167 to 182 | 1.4 to 1.5 | 0.30 to 0.68 | **1.3**, **5.3** | 1.13 to 1.22 |
| One node killed | 171 to 182 | 1.3 to 1.5 | 0.54 to 0.76 | **5.0**, **6.3** | 1.03 to 1.26, and once **1.54** |
| Target | | | 1, or twice the calm | | 1.5 |

**The quiet job met its target in four runs and missed it in the two disturbed ones,** where the storm also fell as low as 47,000 misses a second, with a p99
of 7.1 ms. `8a9ec00` missed once in three after the kill, with 1.45 ms. A read waits 0.6 ms before it asks the other copy, and here the memory nodes'
threads also compete for CPUs. **The busiest node's share was missed once,** after the kill in an undisturbed run.
No compute monitor grew beyond 30 MiB. The longest single miss took 87 ms. One of an earlier build took 0.4 s, in the storm without a fault; we do not know why.

**64 by 48 nodes, simulated.** A queueing model takes 150,000 misses a second from each compute node, with the same skew,
the shipped map and the readers' rules for hedging. It is calibrated with an earlier build's calm latency, and the work
that a miss then cost memory nodes: 17 to 20 µs with four threads, 33 to 38 with 32, and 54 under the eight storms. At `262f057`
that work is 17 to 19 µs with eight threads, 19 to 24 with 32, and 28 to 31 under the storms, and up to twice as much while the host was short of CPUs. The model leaves out the network's
queues and repair.

```sh
target/release/sk-bench storm-model --cpu-us 20 --calm-p50-us 153 --calm-p99-us 333 --cores 8
```

| p99, and the busiest node's share | Storm | One node slow | One node killed | That node is busy |
|---|---|---|---|---|
| 20 µs, 8 cores a memory node | 0.33 ms, 1.34 | 0.35 ms, **1.51** | 0.33 ms, 1.49 | 67 to 76% |
| 54 µs, 16 cores | 0.34 ms, 1.34 | 0.53 ms, 1.42 | 0.41 ms, 1.39 | 90 to 96% |
| 38 µs, 8 cores | **Over 0.6 s** | **Over 2 s** | **Over 0.6 s** | Overloaded |

So such a storm needs 8 to 16 cores on each memory node. A node adds pollers for demand reads in a flood, but has at most four
threads for them, and four for changes. Once a node is overloaded, hedging doubles its load.
The shares are higher than on six nodes
because a fifth of each job's touches fall on one region, and 64 such regions do not spread evenly over 48 nodes.

## Churn

**One host,** with 64 compute, 48 memory and 16 storage nodes. Each job fills 4M behind a cache of 2M, so that it has
pages on about five memory nodes, and has a forked child check them. The manager's leader is killed halfway.

```sh
sk-bench churn
```

One run of `--seconds 40 --saturation-jobs 4000` at `31f0023`, on a virtual machine with 32 EPYC CPUs, which waited 47 s in all for their host. Beside it are the full ten minutes
of a build that had no shims, on 32 Xeon CPUs. Every job was right, and no page or reservation was left.

| | `31f0023` | `262f057`, without shims | Target |
|---|---|---|---|
| From due to first output at 5,000 a minute, median | 60 ms | 15 ms | |
| The same, p99 | **1,043 ms;** 554 away from the failover | 21 ms | 50 ms |
| The p99 of each tenth before the failover | 132 to 157 ms | 19 to 22 ms | |
| The longest, in the failover | 1.5 s | 1.2 s | 3 s |
| Cores used meanwhile | 21.2 | 9.2 | |
| Jobs a second, from one array | 503 | 1,585 | 500 |
| Jobs a second, from 48 `run` commands | 546 | 1,349 | 500 |
| Cores used by the idle rack | 0.59 | 0.35 | 1 |

**The p99 is missed, for want of CPUs on one host.** Each job takes 250 ms of CPU time, 150 on its compute node and 85 on memory nodes, [mostly in paging and polling](the-tail-of-a-start.md#what-is-left).
The manager uses 0.3 cores. A quarter of the rate, with 36 nodes on 8 CPUs, gave a p99 of 16 ms on one machine and 101 on another, away from the failover.

## 200 GB

**Separate machines,** once: virtual ones, joined by tunnels that use their cores, on which a lone miss takes 1.1 ms. One compute node of 8 cores and
32 GiB, 13 memory nodes of 7 cores and 24G with 22G of disk, and three machines for storage and managers. Links were encrypted. So second copies did not all fit in DRAM.

Set a rack up as in [operating.md](../docs/operating.md), run this, and switch memory nodes off once it has written everything:

```sh
cc -O3 -pthread -o /rack/pages workloads/pages/main.c -lm
printf 'fill 0 100\ncheck 0 10\nfork 0 0\nfork 0 0\nuniform 70 0\ncheck 10 100\n' |
    splitkernel run -c 8 --mem 190G --cache 14G --report report.json -- /rack/pages 200000000000 8
```

| | Measured | Target |
|---|---|---|
| Pages read back right | All 48.8 million | All |
| Two copies back, after a machine with 31 GB was destroyed while the job forked and then missed at random | 10.8 s | 60 s |
| The same for a second one, with 33 GB, while it read in order | 22.2 s | 60 s |
| Longest fault | 0.46 s | 1.5 s |
| The job's slowdown during the first repair, just after its forks | **2.7x** | 1.25x |
| Writing; reading | 189 s, or 1.06 GB/s; 391 s, or 0.51 GB/s | |
| A fork of all 200 GB, with the cache full | 1.6 s, and 0.9 s for the second | |
| Growth of the compute monitor and the shim, once all was written | 0.476% of the job | 0.5% |
| The same at its peak while reading | **0.52%**, or 1.04 GB | 0.5% |
| The same at its peak in the forks; after the children had ended | **0.78%**; **0.69%** | 0.5% |

The records themselves are 16 bytes a page, or 0.39%. The last three rows include buffers and the allocator's waste. The kernel's page tables took
33 MB more once all was written, and up to 522 MB after random misses and a fork. The node kept 5 MB when the job had ended.

The eleven memory nodes that were left had every first copy in DRAM, which is 71% of their capacity, and 142 GB on disk. None of their processes grew beyond 99% of its capacity.

**One host,** three runs at `262f057`: `sk-bench large --kill-memory-node` forks 32 GB, with a cache of 2G, in 0.15, 0.15 and 0.22 s (target: 1 s).
Each is the median of three forks, of which the first is the slowest, at up to 0.69 s. Two copies were back 3.5 to 3.8 s after the kill, the compute
monitor grew by 0.50 to 0.54% of the job, and every page was read back right.

## 128 machines

**Separate machines** of the same kind, once, at `262f057`, with one core and 4 GiB each: 64 compute, 48 memory and 16 storage nodes. The
manager's replicas shared three of the storage machines, and the users had one more, of two cores. Links were encrypted.

```sh
for job in sort xz sqlite pagerank jvm; do workloads/mix/prepare $job 1 0.06 /rack/jobs/$job; done
workloads/mix/load /rack/jobs 96 600 --mem 400M --cache 44M
```

A sixth kind of job was `workloads/pages` with 100 MB. The jobs peak at 33 to 143 MB. For ten minutes 96 users kept the
queue full, while machines failed one at a time:

| Machine | Power loss | Cut off for about 7 s | Frozen for 5 s | Destroyed and replaced |
|---|---|---|---|---|
| Compute | 4 | 2 | | |
| Memory | 3 | 1 | | 1 |
| Storage | 3 | 4 | | |
| Storage and manager | 2 | 3 | 4 | 1 |

Five of these took the manager's leader.

**All 6,359 jobs gave the right output.** Six ran twice, one for each compute node that failed. They fetched 646 GB and
wrote back 603 GB. After a memory node's loss, two copies were back within about 2 s. The longest single fault took 1.2 s, when a
memory node was cut off. The earlier run, at `bf96fd4` or before, finished 4,851 jobs, all right, and had one fault of 8.0 s that we did not trace.

**Short jobs were slower than in that run,** on other machines. Afterwards an array of 5,000 empty jobs ran in 10.4 s (480 a second; it was 8.9 s),
and `submit --wait`, which asks about each in turn, returned only after 19.2 s. `splitkernel run true` took 48 ms from start to
exit, and 84 ms at p99 of 300 in a row (it was 33 and 41).

What these runs found is in [the journal](ten-times-the-size.md).

## Growing

**One host,** on 8 of its CPUs: `sk-bench grow --size 2G --seconds 24 --compute-cpus 0-4` adds a fourth memory node and a fourth
storage node while one job misses at random and others write files. In three runs at `262f057`, after 4 s they held 100 to 103% and 92 to 105% of an
even share. In the first 2 s the job's misses fell from 47,000 to 61,000 a second to 16,000 to 21,000, and the longest took 82 ms. From 6 s on they were
36,000 to 51,000. Every page and file was right.

## A day's work

**One host.** `sk-bench day` runs the nine programs of the mix in four sizes, each four times larger and rarer than the
last, and checks every output. On the rack a node of each role in turn is killed every 15 s. The ordinary servers have
the same CPUs for jobs and the same DRAM in all, and never fail. The rack's other nodes get CPUs besides.

Each row is one run on a virtual machine with 32 CPUs, 16 of them for jobs. Every output was right. **The aim of 90% is missed.**

| | Jobs | Servers, an hour | The rack | Kills |
|---|---|---|---|---|
| On a quiet machine | 1,200 | 204,800 | 146,700, or **72%** | 1 |
| A little earlier, on CPUs that waited 237 s in all for their host in a run of 104 s | 1,200 | 252,100 | 98,900, or **39%** | 2 |
| `262f057`, without shims | 6,000 | 270,300 | 178,400, or 66% | 6 |

**Splitting loses here.** These jobs last a fifth of a second and fit any server, so they pay for supervision and for
files on storage nodes, and gain nothing ([where the time goes](a-days-work.md)).

## A day of long jobs

```sh
for demand in 0.5 1 2; do sk-bench long-day --demand $demand --json day-$demand.json; done
sk-bench day-model journal/results/day-*.json
```

[Each day](../docs/internals/benchmarks.md#the-long-day) has 64 real jobs of 10 s to two minutes, which request twice their peaks. Servers and rack have the same 8 CPUs and 4G, of which the rack
gives one CPU and 1G to its other nodes. It loses a node every minute. Each day had an EPYC virtual machine to itself, each figure is one run, and every output was right.
The build is `01fae51`. On the CPU-heavy day that [killed a job wrongly](admitting-by-use.md#a-job-that-was-killed-within-its-request), so that row is `8bad612` with the fix of `1aa05dd`.

| Jobs an hour | Servers by request | By true peak | The rack | Rack over request | Over true peak | CPUs held: servers by request; the rack, of seven |
|---|---|---|---|---|---|---|
| CPU-heavy | 914 | 913 | 729 | **0.80** | 0.80 | 86%; 95% |
| Balanced | 819 | 1,005 | 753 | **0.92** | 0.75 | 80%; 95% |
| Memory-heavy | 441 | 941 | 606 | **1.38** | 0.64 | 38%; 69% |

**The memory-heavy target of 1.3 is met, and the balanced one of 1.1 is missed.** On the balanced day the limit is cores. Servers keep 6.4 busy, and the rack has seven,
so with no overhead at all it would reach 1.09. Its jobs take 1.12 times as long, nearly none of that from paging. **Servers that knew every job's true peak would win every day.**
The servers' packer reached 98%, 84% and 80% of a bound that no packing can beat, and that may not be reachable. Against that bound, the memory-heavy day would be 1.1.

Hosts' speeds drift. A second set, with the three days side by side on one 32-CPU machine, gave 1.05, 0.83 and 1.68 by request, and 0.64, 0.81 and 0.93 by true peak. There the same
jobs ran up to a third slower in one period than in another, which flattered the 1.05 and the 1.68 and hurt the 0.83. [Earlier builds](a-long-day.md) gave 0.9 to 1.2 on the memory-heavy day.

**Simulated,** with the manager's own scheduler, on 64 compute, 48 memory and 16 storage machines, against 64 servers with all their cores and DRAM. It is calibrated on the table above: jobs that lack
a tenth of their memory take 1.32 times as long. It has no failures and no network, and its memory nodes never saturate.

| By request; by true peak | Measured | The same, simulated | 64 servers of 8 cores | Of 32 cores |
|---|---|---|---|---|
| CPU-heavy | 0.80; 0.80 | 0.72; 0.83 | 0.72; 0.82 | 0.71; 0.83 |
| Balanced | 0.92; 0.75 | 0.90; 0.77 | 0.85; 0.77 | 0.81; 0.77 |
| Memory-heavy | 1.38; 0.64 | 1.42; 0.66 | 1.39; 0.79 | 1.44; 0.85 |

## Sizing the cache

```sh
sk-bench slowdown --group everyday --caches auto,50,advised --pairs 2
sk-bench slowdown --group large --caches auto --pairs 1
```

This is `01fae51` on a 32-CPU EPYC virtual machine. The everyday jobs had 8 of its CPUs while long days ran on the rest, and the large ones had all. Every run
is given, and every output was right. Time ran out before `training`, and before `dask`'s other runs.

**With no `--cache`, the aim of 40% kept off within 1.2x is missed.** These are first runs, in which the compute node [tries a job with less](../docs/internals/compute.md) than it uses.

| | Slowdown | Kept off: of the peak | Of the mean over time |
|---|---|---|---|
| pandas | 1.48, 1.39 | 22%, 21% | 22%, 23% |
| lightgbm | 2.09, 2.12 | 8%, 34% | 34%, 42% |
| spark | 1.32, 1.21 | 0%, -9% | -1%, 4% |
| dask | 1.64 | -28% | -5% |
| postgres | 1.10, 1.28 | 17%, 18% | Its unmapped shared memory cannot be seen |
| **Everyday** | **1.49** | **-1%** | **10%** |
| warehouse | 1.28 | -8% | -4% |
| corpus | 1.06 | -3% | -3% |
| **Large** | **1.16** | **-5%** | **-3%** |

These jobs need nearly all their memory at some time, so a trial soon gives way. A job can then hold more than it does natively, since first touches get huge pages.
[Three designs](sizing-the-cache.md) have missed this aim.

**The advice** after a run at 50% names a cache that should cost under 20% more than one that fits. Followed, it gave:

| | Slowdown at 50% | Advised | Slowdown with that | Seconds lost: in all; those that the pager timed |
|---|---|---|---|---|
| pandas | 1.56, 1.92 | 91%, 98% | 1.30, 1.27 | 1.5, 1.4; 0.2, 0.2 |
| lightgbm | 2.13, 2.01 | 60%, 63% | 2.01, 1.51 | 9.1, 5.3; 1.0, 0.8 |
| spark | 1.62, 1.65 | 78%, 82% | 1.30, 1.08 | 7.3, 1.7; 1.1, 1.0 |
| postgres | 4.88, 4.58 | 69%, 69% | 1.82, 1.91 | 7.6, 7.2; 0.4, 0.4 |

Only one of these eight runs is within 20% of plain Linux. Some of that is lost with any cache, but **PostgreSQL's advice is too small:** with 83% it took 1.1 to 1.3x.
The curve is made of the waits that the pager times, and here those are a small part of the loss.

The mix has a run at 125% to compare with (`--caches 50,advised,125 --pairs 1`), once on each of two 8-CPU machines. **The advice held in 12 runs of 18,** and cost 1.06 and 1.17 in the mean.
For six of the nine it is more than their native peak.

| | sort | polars | matmul | xz | duckdb | sqlite | pagerank | jvm | pool |
|---|---|---|---|---|---|---|---|---|---|
| Advised | 82%, 80% | 83%, 83% | 108%, 108% | 104%, 104% | 110%, 114% | 107%, 107% | 108%, 108% | 75%, 98% | 166%, 168% |
| Time with that, over time at 125% | 1.34, 1.42 | 1.37, 1.29 | 0.93, 1.04 | 1.16, 1.30 | 1.11, 1.14 | 1.01, 1.16 | 0.94, 1.23 | 0.87, 0.87 | 0.96, 1.18 |

## What memory nodes hold

**One host,** a virtual machine with 8 EPYC CPUs. `sk-bench redundancy` fills 12 memory nodes of 1G, of which one is down, until a hundredth of the first
copies are on disk. Beyond that, jobs go on but wait for the disk. A range is two runs.

| | Data | Held in DRAM | Median miss | Nodes' CPU time to take in a GB | Repair | Its traffic, in the lost bytes |
|---|---|---|---|---|---|---|
| Two plain copies | Noise | 39% | 18 µs | | 1.2 to 1.8 GB/s | 1.06 to 1.11 |
| Second copies on disk | Either | 78 to 79% | 18 to 23 µs | 2.2 to 2.3 s | 1.5 to 2.0 GB/s | 1.03 to 1.04 |
| Both copies compressed | The mix's memory | 89% | 33 µs | 14 s, with more polling | 0.4 GB/s | 1.04 |
| Both forms, as shipped | Noise | **78%** (target: 65%) | 19 to 26 µs | 3.0 to 3.1 s | 0.8 to 1.4 GB/s | 1.03 |
| | The mix's memory | **174%** (target: 130%) | 22 to 37 µs | 6.6 to 6.9 s | 0.4 to 0.9 GB/s | 0.90 to 1.03 |

No node's process grew beyond 98% of its capacity. `sk-bench hot-pages` finds a job that misses all the time 0.4 to 4.4% slower on nodes that are filled to
those targets than on empty ones (target: 5%). That is five runs. A sixth, on a disturbed machine, gave **9.9%.** [The journal](cold-pages.md#what-each-gives) has the tails.

## A memory node's CPU time

`sk-bench transfer` on the same machines: four threads flood three memory nodes, and all the nodes' CPU time counts, polling included. The target is 3 µs a page.

| µs a page, in reads of | 1 page | 8 scattered | 64 scattered | 512 scattered | 64 adjacent | 512 adjacent |
|---|---|---|---|---|---|---|
| In the clear, two runs | **7.1 to 8.5** | **3.1 to 4.0** | 2.2 to 2.5 | 1.5 to 1.7 | 1.1 | 1.0 to 1.1 |
| Encrypted, three runs | **7.5 to 8.5** | **3.4 to 3.8** | 2.5 to 2.7 | 2.3 to 2.8 | 1.6 to 2.4 | 1.6 to 1.7 |

Small reads miss it. Two thirds of their time is in the kernel, which sends a datagram for each and is polled for the next.

## Faults

| Faults | Target | Measured | |
|---|---|---|---|
| A compute node's death is reported | 5 s | 3.5 s at worst, also in bursts of faults; 3.6 s on separate machines | Met |
| Admission after the leader's loss | 3 s | 1.2 s at worst, also in bursts of faults | Met |
| Stall when a memory node crashes | 200 ms | 27 ms in the median, and 45 at worst; 156 ms with second copies on disk | Met |
| Stall when it goes silent | 1.5 s | 1.03 s at worst in the benchmark; in [an earlier audit](earlier-audits.md), a whole round of work took up to 1.5 s, and 3.9 s just after another had crashed | Met, for one node |
| Repair | 1 GB/s, 1.1 times the bytes | With four CPUs for all memory nodes, 0.7 to 1.4 GB/s, and 0.4 to 0.7 with second copies on disk; 0.99 to 1.00 | **Missed** in most runs there. Separate machines repaired 1.5 and 2.9 GB/s |
| Jobs slow meanwhile by | 25% | 4.5 to 8.9 times on those four CPUs; 2.7 times on separate machines, just after a fork | **Missed** |
| Simulator | 100,000 seeds; planted bugs caught | Passed, half of them with a sick machine; nine old rules for sick machines caught, as well as the memory protocol's bugs | Met |
| [The cache's simulator](../docs/internals/pager.md#the-simulator) | Planted bugs caught | 12,000 seeds passed; 29 of 29 | Met |
| One sick machine: other nodes' jobs | None dies; new ones start in 5 s | None died in [157 such faults](earlier-audits.md#audits-of-sick-machines), 36 of them on separate machines. New ones started within 1.9 s | Met |
| Their stalls | 3 s | 2.9 s at worst in the last 39 faults, 14 of them on separate machines. Earlier runs had up to 10.8 s, from two causes that we then addressed. [Some waits](../docs/promise-list.md#what-is-not-promised) for a throttled compute node have no such bound | Met in the audit, but **missed** for those |
| Real faults | 500, and on separate machines | 877 at `e03e69d`, with no lost data or wrong answer, but 57 late answers. All were on one host. The times above are from [earlier audits](earlier-audits.md) | Met on one host; **missed** for the 3 s limit and for separate machines |
| Mapping fuzzer | A million operations | Passed | Met |
| Differential fuzzer | A million operations | No difference | Met |
| [LTP's cases](../docs/internals/comparing-with-linux.md) | What passes on Linux passes in a job | 473 of 473, with 17 more left out and two given a cache that fits | Met |

## Replaced in 0.5.0

At 25% the nine took 4.92 (5.49), in [these runs](against-the-last-release.md#every-run-at-25): sort 3.98 (4.43), polars 1.66 (1.93), matmul 4.72 (4.78), xz 2.96 (3.26), duckdb 6.41 (6.71), sqlite 4.77 (4.84), pagerank 6.40 (8.72), jvm 9.53 (12.21), pool 9.83 (9.93).

Writing and syncing 4 KiB took 2.0 ms, with a p99 of 4.5 ms, on a disk that took 0.35 ms. In `sk-bench file-work`, 3,000 small files in `/tmp` took 3.1 s, or 11 times as long as on the host.
In `sk-bench spawn`, each command cost 1.0 to 1.2 ms more than on plain Linux.

`sk-bench exchange`, when it had just got [its roofline](the-roofline.md):

| Thousands of pages fetched a second | Threads | splitkernel | The bare pager | Share |
|---|---|---|---|---|
| From end to end | 4 | 347 (343) | 856 (804) | 40% (40%) |
| In runs of 64 KiB | 4 | 251 (227) | 663 (609) | 40% (34%) |
| Scattered, but foreseen | 4 | 205 (188) | 459 (453) | 45% (41%) |
| Each address depends on the page before | 4 | 60 (53) | 119 (117) | 46% (42%) |
| The same | 1 | 29 (27) | 58 (58) | 44% (40%) |

`sk-bench scale nodes`, in single runs on four CPUs of a busy host:

| | 128 nodes | 192 nodes |
|---|---|---|
| The rack is up in | 4.3 s | 22 s |
| Leaders that hand over meanwhile | 0 | 2 |
| Views sent when a memory node crashes | 1.2 MB | 1.3 MB |
| Traffic while the metadata service has no leader, over that when idle | 1.9 times | 2.1 times |

## What the manual gave before the last timing of 0.5.0

A dagger (†) marks a figure from a build before 0.5.0. The others are from builds of 0.5.0 up to `4d602eab`. Unless it says otherwise, each is the median of three runs on a quiet host with 32 EPYC CPUs and Linux 6.18, with the worst in brackets.
The commands are [today's](../docs/performance.md).

### The nine jobs and the others

| Job | Native peak | Default | 125% † | 75% † | 50% † | 25% | 25%, with `--encrypt` † |
|---|---|---|---|---|---|---|---|
| GNU sort | 0.7G | 1.27 (1.29) | 0.93 (0.93) | 1.36 (1.37) | 1.53 (1.62) | 4.64 (24.75) | 4.30 (4.42) |
| Polars | 1.9G | 1.07 (1.22) | 1.03 (1.04) | 1.16 (1.50) | 1.48 (1.57) | 2.08 (6.29) | 2.22 (2.26) |
| Matrix product | 0.8G | 1.20 (1.53) | 1.16 (1.26) | 1.78 (1.94) | 1.98 (2.11) | 3.71 (5.71) | 5.62 (5.86) |
| xz | 0.6G | 0.90 (0.94) | 0.91 (1.01) | 1.47 (1.65) | 1.86 (2.02) | 3.40 (8.79) | 3.80 (3.83) |
| DuckDB | 2.5G | 1.16 (2.19) | 1.09 (1.11) | 1.67 (1.77) | 2.33 (2.44) | 4.68 (7.56) | 5.27 (6.34) |
| SQLite | 0.6G | 1.01 (1.06) | 1.12 (1.21) | 2.25 (2.32) | 3.24 (3.37) | 5.60 (9.88) | 4.98 (5.30) |
| PageRank | 0.5G | 0.73 (0.75) | 0.91 (0.96) | 1.16 (1.17) | 1.66 (1.68) | 4.85 (5.98) | 7.90 (9.82) |
| Java hash map | 1.1G | 1.06 (1.90) | 1.09 (1.13) | 1.42 (1.57) | 1.84 (2.23) | 5.09 (9.24) | 7.76 (8.27) |
| Python worker pool | 1.5G | 1.12 (1.31) | 1.28 (1.34) | 2.21 (2.55) | 2.49 (2.58) | 8.59 (15.62) | 9.61 (9.79) |
| **Geometric mean** | | **1.05** (1.29) | **1.05** (1.10) | **1.57** (1.71) | **1.99** (2.12) | **4.45** (9.26) | **5.27** (5.67) |

| Job | Program | At 25% † |
|---|---|---|
| `pandas` | pandas | 2.0 (2.0) |
| `spark` | PySpark | 2.4 (2.5) |
| `lightgbm` | LightGBM | 2.8 (2.8) |
| `dask` | Dask | 3.7 (4.1) |
| `postgres` | PostgreSQL, whose buffers are shared memory | Over 16.2 |
| **The everyday group** | Geometric mean | **Over 3.8** |
| `build` | make and GCC | 4.0 (4.1) |
| `network` | A graph of pointers in Go | 14.2 (17.8) |
| `phrases` | A trie in Java | 15.2 (15.8) |
| `align` | Binary searches in C++ | 21.2 (23.0) |
| `reports` | Perl, with a forked worker for each task | 25.2 (27.4) |
| `join` | Associative arrays in awk | Over 25.6 |
| **The hard group** | Geometric mean | **Over 15.1** |
| `sessions` | A mapped log in C | 7.3 (7.8) |
| `search` | An inverted index in Node.js | 13.1 (14.6) |
| `embeddings` | Random rows of a table in NumPy | 18.9 (20.8) |
| **The set-aside group** | Geometric mean | **12.2 (13.3)** |

### Work on files

The last table is from before 0.4.0, with three racks side by side on one disk.

| | On `/rack` † | For comparison |
|---|---|---|
| Reading 1 GiB that is not cached | 1.66 GB/s | A TCP copy over loopback does 3.04 GB/s |
| Writing and syncing 1 GiB | 0.61 GB/s | The disk writes three copies at 0.78 GB/s |
| Creating 4 KiB files from four nodes | 6,200 a second | The host creates 63,000 without syncing |

| | On the rack | On the host |
|---|---|---|
| Writing and syncing 4 KiB | 633 (460) a second | 6,400 |
| A `write` and an `fstat` | 4,425 (4,036) a second | |
| Renames | 674 (493) a second | |
| Cold `stat`s, at random among 20,000 files | 787 (764) a second | |
| Creates by four nodes, each in its own folder | 10,017 (9,442) a second | |
| The same in one folder | 517 (479) a second | |
| By 16 nodes in one folder | 1,570 (1,567) a second | |
| Making, reading and removing 3,000 small files in `/tmp` | 1.23 (1.60) s | 0.27 s |
| Reading 5,000 there that are 10 s old | 0.43 (0.58) s | 0.11 s |
| Writing 1,000 such files anew | 0.25 (0.28) s | 0.10 s |

| Task | Seconds on the rack † | Slowdown † |
|---|---|---|
| `import pandas, sklearn`, cold | 4.1 | 3.1 (3.2) |
| The same, warm | 2.4 | 2.0 (2.1) |
| `pip install` of NumPy | 5.9 | 2.6 (2.8) |
| `tar x` of 5,000 files | 4.0 | 17 (19) |
| `ls -lR` of them, five times | 1.2 | 4.1 (4.4) |
| `grep -r` of them, on another node | 3.0 | 32 (36) |
| `rm -r` of them | 1.1 | 4.9 (5.3) |
| `git clone` | 4.6 | 5.7 (6.3) |
| `git status`, ten times | 1.0 | 5.0 (5.2) |
| 10,000 writes of 8 KiB | 0.8 | 14 (16) |
| `echo >> log` 1,000 times | 0.7 | 33 (36) |
| The same, to a log that has often been synced | 1.2 | 78 (95) |
| Writing and renaming 500 files | 1.4 | 13 (14) |
| 200 SQLite commits | 1.5 | 3.9 (4.1) |
| 512 MiB to `/tmp` and back | 0.6 | 3.1 (3.2) |
| Random rows of a mapped file | 0.03 | 1.1 (1.7) |

### Calls

| Microseconds | On plain Linux | In a job † |
|---|---|---|
| Forking a small process | 214 | 712 |
| Forking a paged process | 157 | 966 |
| Running a small program | 812 | 2,368 |
| Running a program that maps 64 MiB | 717 | 7,801 |
| Starting and joining a thread | 30 | 488 |
| `mmap` and `munmap` | 6 | 201 |
| `madvise(MADV_DONTNEED)` | 1 | 96 |
| `brk` | 1 | 45 |

In a loop of bash on four CPUs, `/bin/true` takes 1.9 ms in a job and 1.0 ms on plain Linux, and a short Python program with a thread takes 15 ms against 9. These are [medians of three runs](a-job-that-fits.md#on-a-quiet-machine), from shortly before the last changes of 0.5.0.

### Exchanging pages, and storms

Every worst rate in the first table is from a round in which the host was overloaded. The last three rows of the second are from one run.

| Thousands of pages fetched a second | Threads | splitkernel | The bare pager | Share |
|---|---|---|---|---|
| From end to end | 4 | 408 (312) | 898 (630) | 48% (42%) |
| In runs of 64 KiB | 4 | 237 (180) | 683 (449) | 37% (35%) |
| Scattered, but foreseen | 4 | 202 (140) | 480 (365) | 42% (38%) |
| Each address depends on the page before | 4 | 69 (41) | 132 (82) | 46% (43%) |
| The same | 1 | 27 (20) | 63 (47) | 44% (38%) |

| | Misses a second † | Their p99 † | The quiet job's p99 † |
|---|---|---|---|
| One compute node with one CPU | 21,800 | 0.58 ms | |
| One with 16 CPUs | 103,500 | 1.07 ms | |
| Eight with two CPUs each | 198,000 | 0.81 ms | 0.48 ms |
| The same, with one memory node slowed | 138,000 | 1.5 ms | 0.73 ms |
| The same, with one memory node killed | 141,000 | 1.7 ms | 3.0 ms |

### Repairs

In `sk-bench failover`, a job of 4 GiB with a cache of 256 MiB touches random pages as fast as it can, while one of four memory nodes is killed or frozen. The table gives the range of three runs.

| | The node crashes † | It goes silent † |
|---|---|---|
| The job's longest stall | 62 to 95 ms | 0.81 to 0.96 s |
| Making new copies of its 2 GB | 0.9 to 1.0 s | 0.9 to 1.0 s |
| Meanwhile the job is slower by | 9 to 52% | 26 to 29% |

The copying begins at once after a crash, and 3 s after a silent node is first suspected. A node that is back by then fetches only what it has missed. With six nodes and an idle job of 1,000 MiB,
`kill -STOP` for 3 s and `kill -CONT` added nothing to `repaired_bytes` in `splitkernel nodes --json`, and `status` showed all copies 0.15 to 0.18 s later (three runs on four shared CPUs).

On [21 virtual machines](busy-or-sick.md#the-answer), jobs paged, synced files and started while machines lost power. Each figure is from one run.

| Lost | Two copies after | Copied, over what was lost | The longest fault | The longest file operation |
|---|---|---|---|---|
| A memory machine with 8.6 GB | 21 s | 1.0 | Under 1 s | 1.6 s |
| One failure domain of four, with 15 GB and both leaders | 18 s | 1.0 | 1.8 s | 3.5 s |

Until the repair ends, some pages have one copy. A second loss in that time would kill most large jobs ([why we accept that](placement.md)).

### Many nodes and many files

`sk-bench scale nodes --nodes 512` starts an idle rack of 256 compute, 192 memory and 64 storage nodes on one host. These are medians of five runs, with the worst in brackets.

| | 512 nodes |
|---|---|
| The rack is up in | 3.5 (4.6) s |
| Leaders that hand over meanwhile | None |
| TCP segments a second when it is idle | 24,100 (24,200) |
| Views sent when a memory node crashes | 1.5 (1.6) MB |
| Traffic while the metadata service has no leader, over that when idle | 1.9 (1.9) times |
| A job has written a file, after that service's members are back | 0.5 (0.7) s |

That is 16 nodes for each CPU. With 64 for each CPU, on a busy host, a rack did not come up. No rack of this size has run under load, or on separate machines.

`sk-bench scale files --files N` makes N small files on five storage nodes, and kills and restarts each node in turn. Each size was run once.

| Files | Host | Restarts | A member was whole after | A restart copied | Seats lost |
|---|---|---|---|---|---|
| 2 million | Four busy CPUs | All five | 20 to 35 s | 18 to 210 KB, where a node holds 77 MB | None |
| 5 million | Quiet | Only the first | 22 s | 11.5 MB, where a node holds about 190 MB | None |

The larger run took 202 s to make its files. We stopped it after four minutes, before it had read any back. Both runs are from before [one cause of those copies](restarting-a-large-node.md#why-a-restart-copied-chunks) was removed.

### Pauses

The job keeps changing every page, behind a cache of 25%, and times its own pauses. The table gives the range of three pauses. Its last row is from a busy host.

| Job | A checkpoint pauses it for † | A move pauses it for † | After its node is killed, it runs again in † |
|---|---|---|---|
| 1 GiB, one CPU | 0.14 to 0.16 s | 0.25 to 0.37 s | 8.8 s |
| 8 GiB, four CPUs | 0.8 to 1.0 s | 1.0 to 1.1 s | 9.1 s |
| 32 GiB, four CPUs | Not timed | 3.7 to 6.7 s | Not timed |

In the last column, the rack spends 8.7 s waiting until the old node can no longer be running the job. For comparison, the smallest job needs about 5 s to write its memory to a file and read it back.

### Starts on a small rack

On a small, busy rack (`sk-bench churn --compute 4 --memory 4 --storage 3 --rate 300 --seconds 12 --saturation-jobs 150`, one run), a job cost the metadata service 1.7 log entries in an array, 0.5 from 48 `run` commands at once, and 2.9 at five a second.
