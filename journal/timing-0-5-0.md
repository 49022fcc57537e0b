# Timing 0.5.0

These are the runs behind [the manual's figures](../docs/performance.md). We used two virtual machines, each with 32 EPYC CPUs, Linux 6.18 and huge pages set to `madvise`, and nothing else to do.
The first ran `3df8e4c0`, and the second `181a3d38`, the final code. Between those commits the pager's behaviour and admission did not change; the supervisor gained debuggers. No run is left out, and none gave a wrong output or broke its cache's bound.

Pairs such as `26.35/5.49` are seconds on the rack, and natively just before. `>` marks a run that was stopped. Three racks ran side by side on ten CPUs each. On each machine a job's data came from one new seed, and served all its runs.

## Beside the last release

On the second machine, `396d2f9b` and `181a3d38` took turns, both driven by the newer `sk-bench`. The machine's CPUs waited 12.7 s for their host in the old build's first run, which also made the data, and under 3.5 s in each other.

| Geometric mean of the nine, in each run | `396d2f9b` | `181a3d38` |
|---|---|---|
| Slowdown at 25% | 5.34, 5.54, 5.40 | 4.97, 4.68, 4.42 |
| Its seconds on the rack | 24.08, 23.63, 24.10 | 21.23, 21.53, 19.49 |
| Slowdown with default settings | 1.14, 1.17, 1.16 | 1.06, 1.00, 0.96 |
| Its seconds on the rack | 5.30, 5.13, 5.35 | 4.59, 4.49, 4.20 |

At 25% the jobs take 12% fewer seconds, and with default settings 15% fewer. Every new run beat every old one. But [the series before](where-the-time-goes.md#after-the-work-on-bulk-moves-and-long-loops), with nearly the same pager, gave the old build 4.62 and showed no gain at 25%.
So machines and seeds differ by as much as these builds do. Most of the gain is PageRank's and the matrix product's.

| Job | Old, 25% | New, 25% | Old, default | New, default |
|---|---|---|---|---|
| sort | 32.18/6.02, 27.75/5.27, 30.39/5.85 | 26.35/5.49, 28.24/5.75, 23.56/5.33 | 7.72/7.06, 7.10/6.17, 7.36/5.92 | 6.56/5.42, 6.16/6.07, 5.76/5.82 |
| polars | 7.69/4.39, 7.65/3.91, 8.73/4.45 | 7.92/4.45, 7.95/4.44, 7.94/3.88 | 4.17/3.94, 3.73/3.42, 4.59/4.24 | 3.29/3.74, 3.56/4.10, 3.77/4.12 |
| matmul | 15.35/2.67, 14.16/2.73, 15.16/2.97 | 10.02/2.77, 10.78/2.83, 10.80/2.78 | 3.64/3.00, 3.68/2.79, 3.91/2.75 | 3.19/2.89, 3.37/3.20, 3.12/2.87 |
| xz | 20.27/6.04, 17.38/5.85, 18.44/5.24 | 17.70/5.39, 19.65/5.34, 17.12/5.00 | 5.28/5.66, 5.58/5.35, 5.48/6.50 | 4.82/4.79, 4.17/5.07, 5.09/5.75 |
| duckdb | 28.64/3.83, 24.31/4.31, 24.60/4.01 | 25.56/3.91, 25.64/4.05, 21.73/3.56 | 6.08/5.00, 5.07/3.99, 4.71/4.59 | 4.56/3.79, 4.82/3.72, 4.20/3.79 |
| sqlite | 29.70/4.76, 29.51/4.53, 33.03/4.81 | 31.11/4.84, 27.19/4.60, 25.87/4.86 | 5.86/5.22, 5.62/5.62, 6.59/5.12 | 5.47/5.43, 5.14/6.00, 4.55/4.47 |
| pagerank | 30.91/4.84, 47.64/4.42, 35.90/4.47 | 26.13/4.17, 26.38/5.02, 21.54/5.35 | 5.07/5.03, 4.48/4.78, 4.42/4.43 | 3.84/4.89, 4.36/4.65, 3.47/4.61 |
| jvm | 34.04/5.52, 35.16/4.30, 34.36/5.35 | 33.45/4.41, 33.06/6.67, 32.01/6.05 | 5.31/4.14, 6.42/4.64, 5.57/5.27 | 5.52/4.98, 5.05/4.37, 4.63/5.68 |
| pool | 39.57/3.71, 36.55/3.80, 36.88/3.78 | 34.03/3.74, 34.44/3.82, 30.32/3.92 | 5.54/3.79, 5.53/3.90, 6.51/3.87 | 5.11/3.79, 4.44/4.11, 3.80/3.43 |

| Millions of pages fetched/thousands of misses, at 25% | `396d2f9b` | `181a3d38` |
|---|---|---|
| sort | 3.26/69, 3.02/54, 3.33/92 | 2.90/68, 2.28/103, 3.09/72 |
| polars | 0.76/26, 0.74/27, 0.72/26 | 0.81/32, 0.75/27, 0.70/28 |
| matmul | 1.86/102, 1.96/91, 1.92/89 | 1.57/27, 1.60/28, 1.54/29 |
| xz | 0.29/46, 0.26/45, 0.15/29 | 0.25/32, 0.25/36, 0.15/27 |
| duckdb | 1.78/182, 1.64/145, 1.74/156 | 1.73/154, 1.68/204, 1.70/146 |
| sqlite | 1.16/333, 1.18/353, 1.23/372 | 1.20/370, 1.18/334, 1.19/351 |
| pagerank | 3.31/37, 3.82/56, 3.53/43 | 3.39/35, 3.34/40, 3.29/38 |
| jvm | 2.89/692, 3.09/753, 2.72/682 | 2.78/639, 2.69/657, 2.85/695 |
| pool | 1.16/501, 1.09/484, 1.12/443 | 0.95/438, 0.98/447, 0.97/449 |

After each of those runs, `exchange` ran alone on eight CPUs. With one thread, scattered pages and runs gained. With four, no share moved beyond its range, and **the dense load's median rate is below the old range.**

| Load, threads | Old: thousands fetched a second | New | Old shares, % | New |
|---|---|---|---|---|
| scattered, 1 | 221, 214, 210 | 233, 272, 259 | 46, 46, 41 | 54, 57, 58 |
| runs, 1 | 235, 229, 259 | 316, 358, 314 | 34, 35, 37 | 52, 56, 53 |
| dense, 1 | 238, 321, 377 | 339, 332, 271 | 28, 37, 39 | 48, 38, 33 |
| chase, 1 | 31, 28, 25 | 31, 32, 26 | 47, 46, 36 | 47, 45, 41 |
| scattered, 4 | 179, 238, 236 | 205, 221, 210 | 38, 52, 43 | 46, 54, 44 |
| runs, 4 | 233, 244, 279 | 227, 238, 245 | 35, 36, 39 | 36, 36, 37 |
| dense, 4 | 365, 421, 456 | 349, 397, 330 | 40, 48, 42 | 40, 43, 41 |
| chase, 4 | 62, 60, 69 | 62, 63, 63 | 42, 46, 48 | 46, 54, 48 |

## Other caches, encryption and the baseline

These are from the first machine. **Its first two runs were disturbed:** the CPUs waited 294 s and 95 s for their host, and 14 s in the third. The means with encryption were 6.15, 6.20, 5.41.
The JVM took 53 s or more in all three, against 33 s in the clear on the other machine. Its measured peak, and so its cache, was 15% smaller here (0.91G against 1.07G), so we cannot say how much is encryption.
The baseline `2884c0b` ran once, afterwards, on the same data, with a limit of 45 s.

| Job | 125% | 75% | 50% | 25%, encrypted | Baseline, 125% | Baseline, 25% |
|---|---|---|---|---|---|---|
| sort | 8.37/7.63, 7.50/7.16, 7.32/7.51 | 9.04/5.60, 7.30/6.13, 6.75/6.64 | 8.94/7.22, 9.52/7.32, 8.86/5.55 | 50.56/6.44, 37.24/5.27, 26.53/5.52 | 8.36/6.11 | >45.00/6.48 |
| polars | 4.56/3.55, 4.09/4.54, 3.40/3.32 | 5.33/4.13, 4.70/3.19, 4.90/3.43 | 5.04/3.47, 6.39/3.84, 4.99/4.01 | 10.42/5.17, 8.23/3.55, 8.26/3.51 | 4.10/3.65 | 10.51/3.87 |
| matmul | 3.01/4.65, 3.47/2.94, 3.10/2.66 | 5.12/2.84, 4.78/3.15, 4.64/2.79 | 5.73/2.77, 5.55/3.00, 5.11/2.90 | 12.54/2.72, 11.13/2.93, 10.62/2.81 | 3.61/2.70 | 44.72/2.80 |
| xz | 5.64/5.56, 6.79/7.59, 4.79/4.77 | 8.83/6.42, 8.22/6.48, 8.29/5.48 | 10.37/4.73, 10.80/6.54, 10.37/5.50 | 21.15/8.33, 19.82/5.38, 14.87/5.28 | 5.17/4.60 | >45.00/4.76 |
| duckdb | 5.18/5.28, 5.44/4.07, 3.91/3.94 | 8.29/3.83, 7.07/3.58, 5.70/3.46 | 8.61/5.13, 9.83/3.79, 8.07/3.33 | 36.05/3.77, 31.95/3.51, 21.87/3.46 | 5.18/3.71 | >45.00/4.12 |
| sqlite | 7.66/6.98, 6.57/5.49, 6.10/5.01 | 17.81/7.90, 11.86/6.47, 12.65/5.97 | 20.76/5.33, 18.40/6.36, 18.05/5.09 | 44.18/5.15, 39.16/5.51, 36.15/5.37 | 12.27/4.71 | >45.00/5.14 |
| pagerank | 4.11/6.47, 4.48/5.48, 4.00/4.80 | 7.03/5.90, 5.28/4.67, 4.61/4.40 | 7.34/5.49, 7.97/4.73, 7.28/4.50 | 50.59/4.91, 40.94/4.19, 26.73/3.93 | 5.49/4.90 | >45.00/4.78 |
| jvm | 7.34/6.38, 7.06/5.10, 6.01/6.78 | 9.19/6.79, 7.67/5.82, 8.97/6.47 | 10.16/6.17, 10.64/5.43, 9.11/4.96 | 56.82/6.16, 53.39/5.02, 53.08/4.57 | 5.77/6.03 | >45.00/5.51 |
| pool | 6.23/5.71, 5.61/5.04, 4.76/3.85 | 11.42/5.49, 9.23/4.05, 8.51/4.23 | 13.11/5.63, 12.57/3.69, 10.69/4.35 | 43.81/4.99, 43.43/4.98, 38.14/3.91 | 16.46/3.84 | >45.00/4.83 |

## The other groups

These ran on the first machine, with a limit of 130 s, until its time ran out. `sessions`, `lightgbm` and the last two runs of `pandas` ran on the second, whose own end cut off the third default run of `lightgbm`.
With default settings the everyday jobs take 1.24 to 1.57x, far more than the nine. We have not traced that. They read their input from storage nodes, where native runs have it cached.

| Job | 25% | Default |
|---|---|---|
| pandas | 7.35/3.89 | 4.93/3.22, 3.93/3.14, 4.05/4.11 |
| spark | 45.96/18.80 | 20.73/16.56, 22.83/15.96, 22.08/17.10 |
| lightgbm | 20.93/7.60 | 9.77/6.43, 10.55/6.76 |
| dask | 30.67/7.22 | 11.98/6.63, 12.33/7.86, 12.19/8.09 |
| postgres | >130.00/10.23 | 11.16/8.97, 11.33/8.20, 9.72/10.28 |
| build | 17.18/3.43 | 4.54/3.44, 4.44/3.40, 4.40/3.33 |
| network | 53.35/3.89 |  |
| phrases | 54.86/3.72 |  |
| align | 79.01/3.78 |  |
| reports | 85.94/3.45 |  |
| join | >130.00/6.13 |  |
| sessions | 15.75/2.02 |  |
| search | 52.39/3.38 |  |
| embeddings | 44.15/2.20 |  |

## A day that the rack lost

`sk-bench long-day --demand 2 --seconds 180 --stage-seconds 8`, once in each place. *Work* is the native CPU time that was done, as a share of the CPUs' time, from 36 s to 180 s. That is a short day, of which the first admissions decide much.

| Place | Machine | Work | CPUs held | Jobs' slowdown | Median wait | Jobs, all right | Stolen |
|---|---|---|---|---|---|---|---|
| Servers, by request | First | 0.586 | 0.55 | 0.94 | 32 s | 83 | 0.0% |
| Servers that overcommit | First | 0.935 | 0.99 | 1.05 | 12 s | 112 | 0.0% |
| The split rack | First | 0.418 | 0.44 | 1.06 | 90 s | 65 | 0.0% |
| The mixed rack | First | 0.354 | 0.38 | 1.08 | 93 s | 60 | 0.7% |
| The mixed rack, with `--spill 18` | Second | 0.617 | 0.89 | 1.45 | 45 s | 75 | 0.1% |

No place killed a job. We had hoped for 1.8 times the work of packing by request, and got 0.60. [We expected](a-long-day.md#the-day-was-rebuilt) the default `spill` to hold the rack level with Slurm, and it holds it well below.
The last row shows that reservations are the limit, and that lifting it is not enough: jobs then take 45% longer. It had no rivals on its own machine, and peaks that were measured anew. The 1.38 of [an earlier form of the day](earlier-figures.md#a-day-of-long-jobs) does not carry over.

## The rest

All of this is from the second machine, and the manual has the figures. `file-work`, `calls` with `spawn` and `failover`, and `pause` ran side by side, on 10, 12 and 10 CPUs. The others ran alone.

- **`file-work` was stopped after 300 s,** when it had printed only the rows of `import` and `tar`. `git` was next. We don't know how long the copying of its input took, so we cannot rule out a hang.
- **`churn` is slower than it was.** An array started 361 jobs a second, where [`31f0023`](earlier-figures.md#churn) started 503 on another such machine, and `run` 320 against 546. They were not timed alternately. An array's task cost 1.78 metadata entries.
  At 5,000 a minute, the p99 in each tenth of the run was 89, 67, 60, 76, 1,364, 1,165, 1,446, 1,830, 1,639 and 2,245 ms. So the waits did not recover in the 15 s after the leader's death. That is not traced.
- **A crash slowed the job of `failover` by 146, 153 and 164%,** against 9 to 52% [before](earlier-figures.md#repairs), when it had 32 CPUs and not 12. Its stalls were 137, 78 and 82 ms, and after silence 964, 1,006 and 828 ms.
- **`file-rates.py`** also gave 696 synced writes a second, against the host's 7,917, and 4,441 pairs of `write` and `fstat`. `grep -r` of 2,000 files took 0.76 s.
- There was no time for `scale files`, for demands 1 and 3, or for anything else that the manual lists as not measured.

## Three suspicions, beside the last release

On a third such machine, `396d2f9b` and `181a3d38` took turns, each with its own `sk-bench`. A run began with `churn --seconds 30 --saturation-jobs 2000`, alone and with a limit of 100 s.
Then `failover --rounds 1` on 12 CPUs and `file-work --parts git --pairs 1` on 16 ran side by side, until 142 s. Only the suspicion about crashes was settled.

| In each run | `396d2f9b` | `181a3d38` |
|---|---|---|
| The CPUs waited for their host, s | 5, 1, 10 | 2, 316, 89 |
| A crash: the job is slower by, % | 120, 136, 207 | 112, 141, 102 |
| Its stall, ms | 198, 143, 69 | 59, 134, 73 |
| Its repair, s | 1.15, 1.04, 1.37 | 1.01, 1.30, 1.23 |
| Silence: the job is slower by, % | 248, 210, 189 | 25, 23, 24 |
| Its stall, ms | 1,028, 1,097, 964 | 985, 985, 884 |
| Its repair, s | 1.47, 1.04, 1.25 | 3.98, 4.15, 4.13 |
| `churn` | Stopped, stopped, stopped | Ended in 78 s, stopped, **failed** |
| Array tasks a second | None | 376, 249, none |
| `run` commands a second | None | 330, none, none |
| `file-work`: seconds of `cp -a` when it was stopped | 30, 30, 29 | 52, 28, 40 |

**The cost of a crash is no regression.** On 12 CPUs the old build slows the job as much. After silence the new one waits 3 s before it copies, and those seconds count as repair, so the two percentages do not compare.

**`churn` could not be compared.** The old build never got to the end of its steady phase in 100 s. We don't know where it was, nor whether its `sk-bench` or its rack was the cause. The new build's three runs were these:

1. The calm one repeated what we saw before. The p99 in each tenth was 69, 57, 72, 69, 1,536, 1,373, 1,305, 1,491, 1,488 and 1,406 ms, and every job was right.
2. In the most disturbed one the rack was behind from the start. Every job was right, but the median wait was 13 s and the longest 31 s.
3. **In the last, a `run` command whose job had started ended with `SIGABRT`,** and a compute node logged `a shim could not start: cannot mount /dev/shm: Resource temp`, where our output was cut.
   That is `EAGAIN`. Our guess is that a backlog of jobs used up the host's threads or pids, which all 128 nodes share. A wrong page would have given exit status 1. The logs were not kept, so this is unexplained.

When the last two began, 12 `splitkernel` processes were still there, presumably of the old build's stopped run.

**`git` was never reached, by either build.** All six runs were stopped in the `cp -a` that copies the input, mostly a Python environment, through a login mount. So that step takes over 52 s, which may explain much of the earlier 300 s. A hang is neither shown nor ruled out.
