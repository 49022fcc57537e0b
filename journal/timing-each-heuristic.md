# Timing each heuristic by itself

The pager had 19 heuristics, most of them judged by counts or on a busy host. We switched each off in turn, on the jobs where it should matter most.

`3c0d5795` ran `sk-bench slowdown --jobs JOB --caches 25 --pairs 1 --seed 7 --native-once --time-limit 70 --keep FOLDER --without NAME` on a quiet virtual machine with 32 EPYC CPUs.
Three racks ran side by side, on ten CPUs each, and the whole series ran three times. Cells are seconds on the rack. Every run that ended in time gave the right output.

| Job | With all |
|---|---|
| jvm | 40.2, 36.3, 38.1 |
| pool | 30.7, 31.0, 31.0 |
| sqlite | 26.9, 25.9, 28.8 |
| duckdb | 21.9, 21.2, 20.1 |
| matmul | 14.6, 13.0, 13.0 |
| pagerank | 23.5, 24.9, **39.8** |
| sort | 21.7, 26.1, 24.1 |
| xz | 19.1, 19.8, 18.0 |

A heuristic *pays* for a job if the median without it lies above that range, and *costs* if it lies below.

| Without | Where it pays | Where nothing shows | Where it costs |
|---|---|---|---|
| `compiled-slices` | pagerank: over 70 in all three | | |
| `load-control` | xz: 67.1, and twice over 70 | jvm: 36.4, 39.7, 38.3; duckdb: 22.2, 21.4, 19.1; sort: 26.1, 24.5, 25.1 | |
| `strides` | matmul: 23.6, 23.8, 26.7 | duckdb: 20.5, 22.7, 18.1 | |
| `held-frames` | pagerank: 53.7, 43.7, 39.8 | jvm: 37.8, 38.2, 39.3 | |
| `continuous-runahead` | sort: 36.3, 39.4, 33.5 | | |
| `spinning` | sqlite: 35.1, 33.3, 34.0; pool: 36.0, 36.7, 36.7 | | |
| `companions` | sqlite: 31.5, 30.4, 31.6 | jvm: 39.5, 38.2, 39.2 | matmul: 11.4, 12.0, 11.4 |
| `streams` | sort: 23.3, 29.5, 27.8; matmul: 14.8, 15.0, 13.3 | | |
| `reuse-scores` | duckdb: 24.9, 24.3, 21.8 | | sqlite: 25.5, 25.1, 28.3 |
| `runahead` | duckdb: 28.9, 21.5, 23.8 | jvm: 37.2, 35.7, 38.4 | |
| `hit-density` | jvm: 41.5, 40.6, 44.6 | sqlite: 31.9, 27.3, 28.8 | |
| `clusters` | jvm: 41.2, 40.0, 41.3 | | sqlite: 23.3, 25.3, 29.7 |
| `metered-copies` | pool, by 3%: 29.3, 32.0, 32.2 | | |
| `sibling-copies` | pool, by 1%: 29.9, 31.4, 32.6 | | |
| `first-touch` | | sort: 24.3, 25.5, 26.0 | matmul: 11.9, 12.1, 12.5 |
| `clean-pages` | | sqlite: 27.6, 24.0, 26.0; pagerank: 24.5, 24.0, 23.6 | |
| `early-requests` | | sqlite: 26.6, 23.7, 29.2 | pool: 29.5, 30.0, 29.2 |

`fork-servers` and `delayed-forks` act in none of these jobs.

**`early-requests` is kept,** although it seems to cost here. Whole runs cannot resolve it. [Switched within a run](switching-within-a-run.md), it pays 5 to 6% in SQLite, and about 4% in the pool.

## Those that showed nothing, on the jobs that they were made for

Six heuristics were left with no gain in time. We compared their counts with `3df8e4c0`, in single runs on six CPUs of a machine with five times more work than CPUs. Every output was right.
CPU seconds are the compute node's, and vary by a third there. **Each saves work somewhere, so none was deleted.** None of this was timed on a quiet machine.

| Heuristic | Job and cache | With it | Without |
|---|---|---|---|
| `metered-copies` | pool, 125% | 638 faults, 1.7 s | 111,000 faults, 10.1 s |
| | `reports`, 125% | 80 faults, 2.8 s | 367,000 faults, 19.2 s |
| `delayed-forks` | `reports`, 100% | 254,000 faults, 30 misses, 7 MiB written, 17.7 s | 359,000 faults, 4,600 misses, 234 MiB, 25.3 s |
| `fork-servers` | `reports`, 100% | The same run | **134,000 faults, no miss, 11.6 s** |
| | `reports`, 75% | 3.5 GiB fetched, but 970,000 faults and 474,000 misses, 120 s | 18.3 GiB, 281,000 faults, 242,000 misses, 133 s |
| `sibling-copies` | `reports` at a quarter of its size, 50% | 328,000 misses, 88 s | 423,000 misses, 85 s |
| | The pool at a quarter, 25% | 260,000 misses, 86 s | 308,000 misses, 90 s |
| | The same at 50% | 52,000 misses, 18 s | 53,000 misses, 13 s |
| `clean-pages` | sort, 25% | 21% of 3.3 million victims leave unread | All 3.1 million are read and hashed |
| `first-touch` | sort and `build`, 125% | 263 and 1,167 faults | 454 and 1,787 |
| | Polars and DuckDB at a quarter, 125% | 1,084 and 1,154 faults | 1,880 and 2,517 |
| | The JVM at a quarter, 125% | 2,700 faults, 1,400 misses, 2.0 s | 8,000 faults, 6,100 misses, 7.5 s |

The weakest are `fork-servers` and `sibling-copies`. The first fetches a fifth as much for twice the misses, and gained nothing where the parent fits. The second saves round trips and no CPU time. Both should matter more on a real network.
