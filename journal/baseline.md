# The baseline, and how far we came from it

The `baseline` commit is 2884c0b, the first that did the main job from start to finish. It installs pages 4 KiB at a
time, its fault handlers sleep, and its readahead is simple.

## Beside 262f057, the last commit that we measured

One host: a virtual machine with 32 CPUs (AMD EPYC) that ran nothing else, with 48 GiB touched beforehand. The two
commits took turns, three times each, both driven by 262f057's benchmark, on the same data and with the same cache sizes.
To save time four racks ran side by side on eight CPUs each: sqlite and matmul; pool and duckdb; xz and pagerank; and sort,
jvm and polars. For each job:

    run="taskset -c 0-7 sk-bench slowdown --splitkernel BINARY --pairs 1 --time-limit 60 --no-warming --keep FOLDER --jobs JOB"
    $run --caches 125
    $run --caches 50 --native-once
    $run --caches 25 --native-once

A job ran natively only once in a turn, so the table is in seconds: the median, and the worst in brackets. Its last row
divides both commits by the same native times, the medians over all turns. `>60` means that all three runs were stopped, and a
mean that includes such runs is only a lower bound.

| Job | Native | 125%: baseline | 262f057 | 50%: baseline | 262f057 | 25%: baseline | 262f057 |
|---|---|---|---|---|---|---|---|
| sort | 5.7 | 8.2 (9.5) | 5.3 (5.4) | 15.6 (16.7) | 8.9 (9.6) | >60 | 34.2 (37.4) |
| polars | 4.8 | 5.1 (6.7) | 3.1 (3.6) | 7.8 (7.8) | 4.6 (5.4) | 13.6 (13.6) | 7.2 (8.5) |
| matmul | 3.4 | 4.3 (5.2) | 3.6 (3.7) | 19.9 (20.1) | 6.4 (6.8) | 55.4 (58.4) | 18.8 (20.8) |
| xz | 6.2 | 7.1 (7.2) | 4.5 (5.5) | >60 | 11.3 (12.7) | >60 | 24.9 (26.1) |
| duckdb | 4.9 | 6.7 (6.9) | 5.3 (5.5) | 15.1 (15.8) | 10.8 (10.9) | >60 | 24.7 (28.3) |
| sqlite | 5.5 | 14.6 (16.0) | 5.3 (6.4) | >60 | 23.4 (24.3) | >60 | 43.0 (43.3) |
| pagerank | 6.1 | 6.4 (6.6) | 4.6 (4.9) | 19.5 (20.1) | 10.8 (11.3) | >60 | >60 |
| jvm | 5.9 | 7.0 (8.1) | 5.7 (7.3) | 16.8 (17.5) | 11.2 (12.3) | >60 | >60 |
| pool | 4.0 | 22.8 (23.1) | 5.6 (5.8) | >60 | 13.6 (13.7) | >60 | >60 |
| **Slowdown, geometric mean** | | 1.57 (1.74) | 0.92 (1.03) | >4.72 | 2.01 (2.15) | >9.93 | >6.10 |

- **125%:** the mean fell from 1.57 to 0.92. The pool and SQLite gained most.
- **50%:** 262f057 finishes all nine jobs, and the baseline six. On those six the mean fell from 3.01 to 1.66.
- **25%:** 262f057 finishes six within 60 s, and the baseline two. On those two the mean fell from 6.8 to 2.9. The three that neither
  finished say nothing about which is faster.
- Wherever either finished, 262f057's slowest run beat the baseline's fastest, except for the JVM at 125% (7.3 s against 6.5).
  Every run that finished was right and within its cache's bound.
- The baseline [sometimes fails to set up a rack](measuring-slowdown.md), which is untimed and is tried again. We did not count that this time.

**Use this only to compare the two commits.** Native runs were noisy (xz took 4.9 to 8.1 s), and a slowdown below 1 is no gain from
paging. The rack's slowdown is in [docs/performance.md](../docs/performance.md).

## Earlier comparisons

Each was made in much the same way, on another such machine. The baseline's figure comes first.

| Beside | Time limit | 125% | 50%, the six jobs that both finished | Jobs finished at 25% |
|---|---|---|---|---|
| 8a9ec00 | 30 s | 1.58 against 0.99 | 2.97 against 1.70 | One against four |
| 8eabb19 | 25 s | 1.62 against 1.00 | 2.62 to 2.88 against 1.87 to 1.94 | Not tried |
| dac88b9 | 40 s | 1.40 against 1.00 | 2.60 to 3.27 against 1.90 to 2.07 | One against two |

8a9ec00 had the shorter times in most cells that it finished (the matrix product at 25% took 14.5 s, and DuckDB 20.9), but so did the native
runs and the baseline on its machine. The two have not been compared directly here. One run of 8eabb19, the pool at 50%, held 742.0M where 740.6M
was allowed, which counts as a failure. The baseline failed to set up a rack 31 times beside 8a9ec00, and 18 beside 8eabb19; they never did.

The runs beside dac88b9 are in [first-baseline.json](results/first-baseline.json) and
[beside-baseline.json](results/beside-baseline.json). They were rebuilt from a printed summary, so peaks are rounded
down to a MiB and times are to 0.01 s. CPU times, mean sizes, footprints and job reports were not kept, and are zero or empty.
