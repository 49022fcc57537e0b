# The baseline, and how far we came from it

The `baseline` commit is 2884c0b, the first that did the main job from start to finish. It installs pages 4 KiB at a
time, its fault handlers sleep, and its readahead is simple. Here it is beside 8eabb19, here called the final commit (a few
fixes came after it, which this does not measure).

## How this was measured

One host: a virtual machine with 32 CPUs (AMD EPYC, Linux 6.18) that ran nothing else. The two commits took turns, three
times each, both driven by 8eabb19's benchmark, on the same data and with the same cache sizes:

    taskset -c 0-7 sk-bench slowdown --splitkernel BINARY --pairs 1 --caches 125,50 --time-limit 25 \
        --no-warming --keep FOLDER --jobs sort,polars,matmul

To save time four racks ran side by side, on eight CPUs each. The others had xz and duckdb, sqlite and pagerank, and jvm
and pool. Each measured run followed a native run of its own. This machine keeps the memory that it has touched, so 48 GiB
were touched once beforehand instead of warming before each run.

**That made the timings noisy, so use them only to compare the two commits.** Native runs of xz took from 4.7 to 7.3 s,
and the machine's CPUs waited for their host's for 19 s in all during the final commit's first turn (under 5 s in the others).
A slow native run flatters the ratio: a slowdown below 1 is no gain. [docs/performance.md](../docs/performance.md) is the
place for the rack's slowdown.

## Slowdown

Median (worst) of three, by cache as a share of the job's native peak. `>` means that a run was stopped at 25 s, so both
figures are lower bounds. Two such bounds cannot be compared. `!` means that a run broke the cache's bound.

| Job | 125%: baseline | 125%: final | 50%: baseline | 50%: final |
|---|---|---|---|---|
| sort | 1.58 (1.84) | 1.00 (1.02) | 2.29 (2.79) | 1.58 (1.66) |
| polars | 1.09 (1.20) | 0.88 (1.04) | 1.36 (1.48) | 1.35 (1.64) |
| matmul | 1.41 (1.52) | 1.16 (1.16) | 5.52 (5.95) | 2.25 (2.27) |
| xz | 1.17 (1.28) | 0.94 (1.11) | >4.36 (4.81) | 2.06 (2.17) |
| duckdb | 1.53 (1.55) | 0.98 (1.10) | 3.20 (3.35) | 2.29 (2.36) |
| sqlite | 3.07 (3.13) | 0.98 (1.17) | >4.87 (4.90) | >4.25 (4.96) |
| pagerank | 1.24 (1.40) | 1.01 (1.01) | 3.33 (3.61) | 2.19 (2.19) |
| jvm | 1.03 (1.14) | 0.85 (1.40) | 2.20 (2.45) | 1.94 (2.37) |
| pool | 4.57 (4.84) | 1.31 (1.34) | >6.08 (6.33) | 3.38 (3.85) ! |
| **Geometric mean** | 1.62 (1.76) | 1.00 (1.15) | >3.34 (3.63) | >2.23 (2.45) |

The same runs in seconds (medians), which leaves out the noise of the native runs:

| Job | 125%: baseline | 125%: final | 50%: baseline | 50%: final |
|---|---|---|---|---|
| sort | 10.0 | 6.0 | 15.7 | 9.5 |
| polars | 4.6 | 3.8 | 6.4 | 5.5 |
| matmul | 4.2 | 3.2 | 17.2 | 6.0 |
| xz | 6.3 | 5.3 | >25 | 11.8 |
| duckdb | 6.7 | 4.5 | 13.8 | 9.5 |
| sqlite | 14.6 | 5.5 | >25 | 23.4 |
| pagerank | 5.9 | 5.0 | 18.2 | 10.3 |
| jvm | 7.0 | 5.4 | 13.2 | 11.3 |
| pool | 18.8 | 5.4 | >25 | 13.6 |

Of 54 runs each, nine of the baseline's were stopped and one of the final commit's. The baseline also failed 18 times to set
up a rack, which is untimed and was tried again (see [measuring-slowdown](measuring-slowdown.md)); the final commit never did.

## What it shows

- **125%:** the mean fell from 1.62 to 1.00. Pool and sqlite gained most.
- **50%:** matmul is nearly three times as fast, and xz and pool now finish. Sqlite finishes two times in three, barely. Over the
  six jobs that both commits finish, the geometric mean of a turn was 2.62 to 2.88 for the baseline, and 1.87 to 1.94 for the
  final commit.

## Where the final commit is worse

**One run of the pool at 50% held 742.0M where 740.6M was allowed,** which the benchmark counts as a failure. Its time is in the
tables. Every other run that finished, of either commit, gave the right answer within the bound.

No median is worse, but two worst runs are: jvm at 125% (1.40 against 1.14) and Polars at 50% (1.64 against 1.48). In seconds,
neither was slower than the baseline's slowest.

## Earlier, and at 25%

The same comparison with dac88b9, on another such machine and with a limit of 40 s, gave 1.40 against 1.00 at 125%. At 50%, the
six jobs gave 2.60 to 3.27 against 1.90 to 2.07, and neither commit finished xz or pool. It also tried 25%, which we have not
repeated. There Polars took 17.0 s against 11.7, only dac88b9 finished matmul, and neither finished the other seven jobs.

Those runs are in [baseline.json](../docs/results/baseline.json) and
[beside-baseline.json](../docs/results/beside-baseline.json). They were rebuilt from a printed summary, so peaks are rounded
down to a MiB and times are to 0.01 s. CPU times, mean sizes, footprints and job reports were not kept, and are zero or empty.
