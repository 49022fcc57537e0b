# Against the last release

Most changes to the pager since `ee1418c` were timed once, on a busy host, and left [some suspicions](the-cost-of-a-page.md#suspected-regressions). So we timed both builds alternately, three times each, on quiet virtual machines
with 32 EPYC CPUs and Linux 6.18. Three racks ran side by side on ten CPUs each. The newer `sk-bench` drove both builds with the same data and native peaks, so their caches were equal.

| Geometric mean of the nine jobs, in each round | `ee1418c` | Later |
|---|---|---|
| 125% | 1.02, 1.05, 1.06 | 1.02, 1.07, 1.03 |
| 75% | 1.58, 1.47, 1.66 | 1.49, 1.64, 1.58 |
| 50% | 2.09, 2.06, 2.14 | 1.94, 1.93, 1.89 |
| 25% | 6.32, 6.88, 6.62 | 4.78, 4.95, 5.18 |
| 25%, encrypted | 6.52, 6.84, 6.49 | 5.46, 5.17, 4.80 |

We had suspected Polars, the pool and the JVM at 50% and 125%. In seconds on the rack they are level. Some of their ratios are worse, but native runs vary by a third, so compare the seconds.

## What got slower

| | `ee1418c` | `557c86d7` |
|---|---|---|
| `sk-bench spawn`, µs more than natively | 544, 599, 615 | 976, 1,109, 1,243 |
| The stall at a memory node's crash, ms | 22, 44, 44 | 73, 62, 95 |
| Reading 4 GiB back after that benchmark, s | 2.1, 2.3, 2.6 | 2.4, 9.4, 2.8 |

We have not found the causes. Spark also took longer in seconds, but so did its native runs. The stall when a node goes silent is level: 846, 884 and 943 ms against 810, 964 and 943.

Three more results of `0ebfebf6` are unexplained, and were not timed against the release. `sk-bench churn --seconds 40` had not finished its steady phase when it was stopped after 110 s.
Small files and small writes took about three times as long as [on another host](earlier-figures.md#small-files-mappings-and-databases), whose kernel and tree differed, and whose disk served one rack and not three.
And `mmap`, `madvise` and `brk` took three to four times as long as [on an earlier machine](earlier-figures.md#processes-and-system-calls).

`sk-bench pause --by checkpoint --memory 8G` was stopped after 95 s, when it had timed its pauses and its resume but had not yet checked the job's memory.

## Every run at 25%

Each pair is the seconds on the rack and then natively, copied from a printed summary. 130.00 is the time limit. Every other run gave the right output within its cache's bound.
The nine jobs ran on `0ebfebf6` with seed 74519, and the others on `557c86d7` with seed 38851.

| Job | `ee1418c` | Later |
|---|---|---|
| sort | 33.36/5.88, 35.76/5.93, 37.63/5.28 | 25.56/6.42, 23.36/7.06, 25.85/5.84 |
| polars | 7.70/3.27, 9.11/3.83, 8.62/4.47 | 7.28/4.42, 6.34/3.82, 7.56/3.92 |
| matmul | 16.87/2.65, 18.94/2.64, 16.98/3.01 | 12.50/3.02, 13.09/2.74, 12.71/2.69 |
| xz | 18.47/5.06, 18.94/5.32, 19.63/6.26 | 19.12/6.46, 17.59/5.40, 17.39/6.44 |
| duckdb | 26.21/3.91, 29.92/4.20, 28.12/4.42 | 26.46/4.13, 23.35/4.39, 25.30/3.77 |
| sqlite | 41.00/5.55, 41.88/5.13, 38.73/4.84 | 27.77/6.04, 25.33/5.31, 24.92/5.15 |
| pagerank | 41.66/4.13, 47.92/4.28, 43.18/4.15 | 28.18/4.40, 35.68/4.09, 25.93/4.11 |
| jvm | 51.71/5.83, 52.65/6.07, 52.55/4.26 | 47.28/5.30, 51.01/5.35, 45.78/3.75 |
| pool | 46.39/3.95, 61.86/3.71, 61.59/4.03 | 38.16/3.99, 39.52/4.02, 39.12/3.94 |
| pandas | 6.95/3.53, 7.11/3.22, 7.40/4.20 | 6.46/3.16, 6.76/3.40, 8.15/4.30 |
| spark | 39.00/15.91, 39.81/17.22, 40.72/16.50 | 46.57/18.41, 39.92/17.21, 52.14/21.46 |
| lightgbm | 19.63/6.76, 19.99/7.44, 26.65/9.41 | 18.57/6.67, 19.39/6.95, 23.13/9.50 |
| dask | 31.87/6.73, 33.19/8.14, 35.52/7.37 | 28.55/8.66, 30.66/7.46, 36.59/9.83 |
| postgres | 130.00/8.39, 130.00/8.11, 130.00/8.88 | 130.00/7.67, 130.00/8.04, 130.00/10.69 |
| build | 14.41/3.31, 13.18/3.36, 16.93/4.04 | 14.22/3.58, 14.00/3.40, 15.26/4.21 |
| network | 72.79/3.43, 54.99/2.95, 63.57/2.70 | 53.50/3.01, 46.25/3.73, 63.15/4.46 |
| phrases | 62.60/3.32, 58.78/3.81, 68.24/3.34 | 57.47/4.04, 54.83/3.48, 60.86/4.01 |
| align | 85.48/3.36, 84.14/3.31, 87.79/3.64 | 85.73/3.73, 74.97/3.53, 94.17/4.65 |
| reports | 84.64/3.26, 88.61/3.22, 91.34/3.22 | 75.27/2.75, 86.31/3.42, 88.89/3.65 |
| join | 130.00/5.18, 130.00/5.10, 130.00/5.04 | 130.00/4.03, 130.00/5.07, 130.00/7.41 |
| sessions | 14.68/1.85, 15.07/2.31, 19.76/2.13 | 14.12/2.36, 14.36/1.98, 17.67/2.28 |
| search | 73.07/3.00, 66.17/3.21, 74.00/3.51 | 42.17/3.21, 40.99/3.41, 64.32/4.42 |
| embeddings | 53.83/2.13, 52.61/2.20, 58.57/2.24 | 42.06/2.23, 44.59/2.14, 50.10/3.07 |

## Every run with other caches, or encrypted

The seed was 61283. The runs at 25% had encrypted links.

| Job | Cache | `ee1418c` | `e836517f` |
|---|---|---|---|
| sort | 125% | 5.97/5.36, 7.08/6.54, 5.89/5.77 | 5.63/6.97, 5.56/6.01, 6.56/7.09 |
| polars | 125% | 3.46/3.92, 4.25/4.27, 5.20/4.40 | 3.39/3.28, 3.76/3.82, 4.14/3.98 |
| matmul | 125% | 3.47/4.28, 3.38/2.90, 3.49/2.88 | 3.52/2.79, 3.11/2.69, 3.39/3.14 |
| xz | 125% | 5.10/5.77, 5.67/6.46, 4.70/4.94 | 4.60/5.10, 5.46/5.38, 5.42/5.98 |
| duckdb | 125% | 5.08/4.23, 4.97/4.69, 5.15/4.66 | 4.30/3.87, 4.19/4.45, 4.59/4.21 |
| sqlite | 125% | 5.64/4.74, 5.14/4.48, 5.49/4.39 | 4.98/4.45, 5.42/4.47, 6.05/5.54 |
| pagerank | 125% | 3.98/4.63, 4.37/4.92, 4.03/4.48 | 3.84/4.37, 4.17/4.33, 4.44/4.86 |
| jvm | 125% | 5.72/4.95, 5.32/5.33, 5.50/5.36 | 4.49/4.93, 6.40/5.64, 6.41/5.89 |
| pool | 125% | 4.70/4.06, 4.79/3.63, 3.96/4.16 | 4.25/3.33, 4.69/3.51, 5.86/5.14 |
| sort | 75% | 8.00/5.80, 8.12/7.02, 7.73/4.64 | 7.05/5.13, 7.27/5.36, 8.40/6.74 |
| polars | 75% | 4.70/4.75, 4.42/3.99, 5.36/4.59 | 3.95/4.28, 5.32/3.54, 4.89/4.21 |
| matmul | 75% | 6.09/3.09, 6.26/3.33, 6.48/3.20 | 4.84/2.99, 5.58/2.88, 4.87/2.74 |
| xz | 75% | 7.02/5.84, 7.14/5.81, 6.60/5.19 | 7.07/4.80, 6.53/4.85, 9.50/5.76 |
| duckdb | 75% | 7.47/3.87, 7.98/4.57, 8.54/4.41 | 6.35/3.99, 6.35/3.59, 6.66/3.98 |
| sqlite | 75% | 13.97/5.28, 14.28/4.88, 15.73/4.86 | 11.35/5.07, 11.39/5.07, 13.73/5.93 |
| pagerank | 75% | 6.43/4.73, 5.90/5.06, 5.31/4.50 | 4.87/4.17, 4.94/4.26, 5.54/4.83 |
| jvm | 75% | 6.46/5.05, 5.19/5.71, 7.56/6.12 | 6.51/4.58, 6.69/4.25, 8.02/6.34 |
| pool | 75% | 8.38/3.90, 7.81/3.91, 8.40/4.04 | 7.74/3.81, 8.24/3.73, 11.30/4.44 |
| sort | 50% | 10.61/5.86, 9.69/6.75, 9.53/5.04 | 8.47/6.31, 8.27/5.12, 9.27/6.04 |
| polars | 50% | 5.25/3.82, 5.04/4.46, 6.34/5.76 | 5.19/3.31, 5.22/4.59, 6.85/4.64 |
| matmul | 50% | 6.65/3.24, 6.81/4.12, 8.40/3.17 | 5.58/2.65, 5.95/4.16, 5.66/2.86 |
| xz | 50% | 9.34/6.39, 9.44/5.44, 9.68/5.36 | 9.19/5.48, 8.88/4.40, 10.20/5.48 |
| duckdb | 50% | 9.07/4.76, 9.52/4.50, 12.48/4.81 | 7.85/3.70, 9.10/3.91, 10.11/4.15 |
| sqlite | 50% | 20.19/4.95, 24.49/5.65, 21.03/5.24 | 16.52/5.36, 16.31/5.03, 17.52/5.20 |
| pagerank | 50% | 11.83/4.74, 11.77/5.18, 10.99/4.46 | 7.49/4.51, 7.70/4.58, 7.93/4.91 |
| jvm | 50% | 10.20/5.46, 10.42/4.71, 9.66/6.56 | 10.41/5.66, 8.73/3.92, 9.57/7.24 |
| pool | 50% | 10.87/3.86, 11.84/3.88, 10.68/4.30 | 9.81/3.80, 10.80/4.33, 11.17/5.35 |
| sort | 25% | 34.17/5.57, 40.11/6.30, 38.80/5.50 | 25.29/5.72, 25.18/5.85, 21.44/6.41 |
| polars | 25% | 7.89/3.98, 10.05/4.36, 12.41/5.81 | 8.35/3.69, 10.28/4.63, 9.43/5.56 |
| matmul | 25% | 21.42/3.15, 23.32/3.00, 27.49/3.82 | 15.58/2.77, 15.10/3.16, 16.99/2.90 |
| xz | 25% | 18.95/4.73, 23.54/6.41, 21.38/5.88 | 19.70/5.19, 17.67/4.61, 17.09/5.14 |
| duckdb | 25% | 23.13/4.35, 25.19/3.95, 29.17/5.18 | 22.01/3.47, 23.51/4.46, 20.61/5.21 |
| sqlite | 25% | 39.91/4.71, 45.53/5.84, 41.26/5.08 | 30.36/6.18, 28.49/5.72, 31.49/5.94 |
| pagerank | 25% | 64.06/4.85, 54.75/4.71, 46.44/5.40 | 44.69/4.55, 32.73/4.35, 37.29/4.72 |
| jvm | 25% | 47.24/5.75, 53.57/5.49, 48.97/5.19 | 43.51/6.33, 44.40/5.72, 44.91/5.43 |
| pool | 25% | 47.11/3.58, 53.89/3.91, 49.48/3.53 | 36.41/3.79, 37.99/3.88, 36.89/4.13 |
