# The baseline, and how far we came from it

The `baseline` commit is 2884c0b, the first that did the main job from start to finish. It installs pages 4 KiB at a
time, its fault handlers sleep, and its readahead is simple. Here it is beside 8a9ec00, the final commit, and then beside two
earlier ones.

## Beside the final commit

One host: a virtual machine with 32 CPUs (AMD EPYC, Linux 6.18) that ran nothing else, with 48 GiB touched beforehand. The two
commits took turns, three times each, both driven by 8a9ec00's benchmark, on the same data and with the same cache sizes.
Four racks ran side by side on eight CPUs each, with the jobs shared out as [below](#how-this-was-measured). For each job:

    run="taskset -c 0-7 sk-bench slowdown --splitkernel BINARY --pairs 1 --time-limit 30 --no-warming --keep FOLDER --jobs JOB"
    $run --caches 125
    $run --caches 50,25 --native-once

To save time a job ran natively only once in a turn, so the table is in seconds: the median, and the worst in brackets. Its last row
divides both commits by the same native times, the medians over all turns. `>30` means that all three runs were stopped, and a
mean that includes such runs is only a lower bound. **Use this to compare the two commits;** the rack's slowdown is in
[docs/performance.md](../docs/performance.md).

| Job | Native | 125%: baseline | final | 50%: baseline | final | 25%: baseline | final |
|---|---|---|---|---|---|---|---|
| sort | 5.1 | 8.0 (8.6) | 5.0 (5.4) | 14.0 (14.6) | 8.1 (9.1) | >30 | >30 |
| polars | 4.1 | 4.5 (5.1) | 3.4 (3.6) | 5.9 (6.2) | 4.8 (5.1) | 11.0 (11.8) | 7.8 (7.8) |
| matmul | 3.0 | 3.8 (5.3) | 3.1 (3.2) | 17.0 (18.6) | 5.5 (5.9) | >30 | 14.5 (14.6) |
| xz | 4.9 | 5.3 (5.8) | 4.3 (4.5) | >30 | 9.6 (9.8) | >30 | 20.6 (20.8) |
| duckdb | 4.1 | 5.9 (6.1) | 4.5 (4.6) | 13.5 (13.8) | 7.9 (8.0) | >30 | 20.9 (21.6) |
| sqlite | 4.6 | 13.2 (14.4) | 5.0 (5.2) | >30 | 22.1 (22.3) | >30 | >30 |
| pagerank | 5.3 | 6.0 (6.0) | 4.4 (4.7) | 17.9 (18.2) | 9.8 (10.5) | >30 | >30 |
| jvm | 5.1 | 5.6 (5.8) | 5.0 (5.1) | 14.0 (14.4) | 10.1 (10.2) | >30 | >30 |
| pool | 4.2 | 20.7 (21.7) | 5.1 (5.5) | >30 | 11.2 (11.3) | >30 | >30 |
| **Slowdown, geometric mean** | | 1.58 (1.72) | 0.99 (1.03) | >3.87 | 2.04 (2.12) | >6.06 | >4.96 |

- **125%:** the mean fell from 1.58 to 0.99. The pool and SQLite gained most.
- **50%:** the final commit finishes all nine jobs, and the baseline six. On those six the mean fell from 2.97 to 1.70.
- **25%:** the final commit finishes four within 30 s, and the baseline one. The other five say nothing about which is faster.
- Wherever either finished, the final commit's slowest run beat the baseline's fastest. Every run that finished was right and
  within its cache's bound.
- The baseline failed 31 times to set up a rack, which is untimed and was tried again; the final commit never did. One run of the
  baseline, the JVM at 125%, left no result and we did not keep its log, so that cell is from two runs.

## Beside 8eabb19

In the rest of this page, "final" means 8eabb19, which was the latest commit then.

### How this was measured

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

### Slowdown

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

### What it shows

- **125%:** the mean fell from 1.62 to 1.00. Pool and sqlite gained most.
- **50%:** matmul is nearly three times as fast, and xz and pool now finish. Sqlite finishes two times in three, barely. Over the
  six jobs that both commits finish, the geometric mean of a turn was 2.62 to 2.88 for the baseline, and 1.87 to 1.94 for the
  final commit.

### Where 8eabb19 was worse

**One run of the pool at 50% held 742.0M where 740.6M was allowed,** which the benchmark counts as a failure. Its time is in the
tables. Every other run that finished, of either commit, gave the right answer within the bound.

No median is worse, but two worst runs are: jvm at 125% (1.40 against 1.14) and Polars at 50% (1.64 against 1.48). In seconds,
neither was slower than the baseline's slowest.

## Earlier, and at 25%

The same comparison with dac88b9, on another such machine and with a limit of 40 s, gave 1.40 against 1.00 at 125%. At 50%, the
six jobs gave 2.60 to 3.27 against 1.90 to 2.07, and neither commit finished xz or pool. It also tried 25%, which we did not
repeat with 8eabb19. There Polars took 17.0 s against 11.7, only dac88b9 finished matmul, and neither finished the other seven jobs.

Those runs are in [baseline.json](../docs/results/baseline.json) and
[beside-baseline.json](../docs/results/beside-baseline.json). They were rebuilt from a printed summary, so peaks are rounded
down to a MiB and times are to 0.01 s. CPU times, mean sizes, footprints and job reports were not kept, and are zero or empty.
