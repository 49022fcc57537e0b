# The baseline, and how far we came from it

The `baseline` commit is 2884c0b, the first that did the main job from start to finish. It installs pages 4 KiB at a
time, its fault handlers sleep, and its readahead is simple. Here it is beside dac88b9, here called the final commit (three
small fixes came after it, which this does not measure).

## How this was measured

One host: a virtual machine with 32 CPUs (AMD EPYC, Linux 6.18) that ran nothing else. The two commits took turns, three
times each, both driven by dac88b9's benchmark, on the same data and with the same cache sizes:

    taskset -c 0-7 sk-bench slowdown --splitkernel BINARY --pairs 1 --caches 125,50,25 --time-limit 40 \
        --keep FOLDER --jobs sort,polars,matmul

To save time four racks ran side by side, on eight CPUs each. The others had xz and duckdb, sqlite and pagerank, and jvm
and pool. Each measured run followed a native run of its own.

**That made the timings noisy, so use them only to compare the two commits.** Native runs of xz took from 4.0 to 11.1 s,
and the machine's CPUs waited for their host's for up to 127 s in all during a turn. A slow native run flatters the ratio:
a slowdown below 1 is noise, not a gain. [docs/performance.md](../docs/performance.md) is the place for the rack's slowdown.

## Slowdown

Median (worst) of three, by cache as a share of the job's native peak. `>` means that a run was stopped at 40 s, so both
figures are lower bounds. Two such bounds cannot be compared: they differ only by their native times.

| Job | 125%: baseline | 125%: final | 50%: baseline | 50%: final | 25%: baseline | 25%: final |
|---|---|---|---|---|---|---|
| sort | 1.27 (1.33) | 0.83 (0.84) | 2.67 (3.43) | 1.41 (1.63) | >4.47 (5.23) | >5.35 (7.38) |
| polars | 0.89 (1.08) | 0.88 (0.97) | 1.30 (1.61) | 1.57 (1.58) | 2.69 (2.93) | 2.01 (2.12) |
| matmul | 1.42 (1.45) | 1.14 (1.20) | 6.80 (6.89) | 2.00 (2.25) | >11.17 (12.46) | >10.13 (11.11) |
| xz | 1.00 (1.01) | 0.87 (0.87) | >6.22 (9.98) | >4.67 (7.35) | >4.03 (4.28) | >4.99 (6.88) |
| duckdb | 1.33 (1.45) | 1.08 (1.09) | 2.77 (3.04) | 2.45 (2.78) | >6.60 (10.03) | >5.91 (10.75) |
| sqlite | 1.88 (2.36) | 1.01 (1.02) | >5.19 (8.20) | 5.12 (5.15) | >4.78 (5.81) | >6.28 (8.42) |
| pagerank | 1.05 (1.33) | 0.93 (1.01) | 2.96 (3.71) | 2.45 (2.94) | >5.29 (5.74) | >5.83 (8.91) |
| jvm | 1.07 (1.30) | 1.05 (1.06) | 2.86 (3.64) | 2.55 (2.57) | >4.68 (4.94) | >5.37 (9.28) |
| pool | 4.60 (4.69) | 1.29 (1.33) | >6.77 (7.39) | >8.44 (10.81) | >6.36 (6.50) | >6.30 (11.24) |
| **Geometric mean** | 1.40 (1.57) | 1.00 (1.03) | >3.67 (4.61) | >2.88 (3.33) | >5.18 (5.91) | >5.41 (7.75) |

The same runs in seconds (medians), which leaves out the noise of the native runs:

| Job | 125%: baseline | 125%: final | 50%: baseline | 50%: final | 25%: baseline | 25%: final |
|---|---|---|---|---|---|---|
| sort | 9.8 | 7.0 | 18.2 | 11.6 | >40 | >40 |
| polars | 6.1 | 4.6 | 9.0 | 8.0 | 17.0 | 11.7 |
| matmul | 4.8 | 4.6 | 24.3 | 7.8 | >40 | 34.8 |
| xz | 7.1 | 7.2 | >40 | >40 | >40 | >40 |
| duckdb | 8.6 | 6.5 | 19.8 | 14.2 | >40 | >40 |
| sqlite | 15.8 | 8.0 | >40 | 35.2 | >40 | >40 |
| pagerank | 8.0 | 6.1 | 23.2 | 15.9 | >40 | >40 |
| jvm | 7.0 | 7.1 | 17.3 | 14.1 | >40 | >40 |
| pool | 25.9 | 6.8 | >40 | >40 | >40 | >40 |

Of 81 runs each, 33 of the baseline's were stopped and 28 of the final commit's. Every other run gave the right answer
within the memory bound. The baseline also failed 14 times to set up a rack, which is untimed and was tried again (see
[measuring-slowdown](measuring-slowdown.md)); the final commit never did.

## What it shows

- **125%:** the mean fell from 1.40 to 1.00. Pool and sqlite gained most.
- **50%:** matmul is three times as fast, and sqlite now finishes, barely. Over the six jobs that both commits finish, the
  geometric mean of a turn was 2.60 to 3.27 for the baseline, and 1.90 to 2.07 for the final commit. Neither finishes xz or pool.
- **25%:** little, because the limit was too short. Polars is faster, and the final commit finishes matmul two times in
  three. Neither finishes the other seven jobs, so we do not know which is faster on them.

## Where the final commit is worse

Polars at 50% has a worse median slowdown, 1.57 against 1.30. The worst runs are alike and the final commit took fewer
seconds (8.0 against 9.0), so the native runs may be the cause. At 125%, xz and jvm took 0.1 to 0.2 s longer, which is well inside the
noise. Every other higher figure, the mean at 25% included, is a lower bound beside a lower bound.

The runs are in [baseline.json](../docs/results/baseline.json) and
[beside-baseline.json](../docs/results/beside-baseline.json). They were rebuilt from a printed summary, so peaks are rounded
down to a MiB and times are to 0.01 s. CPU times, mean sizes, footprints and job reports were not kept, and are zero or empty.
