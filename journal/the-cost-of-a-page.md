# What is left of the cost of a page

We set out to bring the pager to 70% of a bare prototype's rate, and expected to find a few large wastes. There was one, [in dense regions](filling-in-chunks.md).
For scattered pages the profile is flat: no function of ours but the idle loop takes over 6%, and over half of the pager's time is the kernel's.

Figures are from a 32-CPU EPYC virtual machine with Linux 7.3, with four CPUs for the job and four for the other nodes. Builds kept sixteen others full, so every step cost up to
half as much again as on a quiet machine, and one build's runs differ by 25%. Our build was an incremental one. **Most figures are of single runs.**

## Against the prototype

Both ran within the same two minutes. Thousands of pages a second with four threads, from `sk-bench exchange`:

| Load | `0b8bd5f3` | After these changes | The prototype | Share |
|---|---|---|---|---|
| Scattered, dirty | 248 | 278 | 377 | 74% |
| Runs of 64 KiB, dirty | 359 | 339 | 645 | 53% |
| Dense, dirty | 464 | 528 | 1,165 | 45% |
| Dense, clean | 654 | 783 | 2,482 | 32% |
| Lone misses, µs from one to the next | 64 | 74 | 36 | |
| The same with one thread | 45 | 35 | 20 | |

Lone misses of four threads took from 50 to 84 µs in other runs of the later build.

## What bounds each job

At a 25% cache. The job's four CPUs have four times its wall time.

| Job | Its time | Bound by |
|---|---|---|
| matmul | Of 41 CPU seconds, the job has 15 and the pager's steps 21, which is 11 µs for each of 1.9 million pages | The number of pages. The prototype took 10.3 µs |
| DuckDB | Of 84, the job has 24, runahead 12 and other steps 29. Polling with nothing else to do is 3 | Pages, and runahead |
| JVM | Of 136, the job has 38, eviction and write-back 28, and 1.3 million misses 32 | The cost of a lone miss |
| SQLite | Its thread spins for 72% of the time of its look-ups, 24 µs a miss | The round trip, which is 19 to 22 µs |
| xz | Its own CPU time, on one CPU at a time | Load control |
| Polars | Of 25, the job has 10 and the pager 9.5 | Regions that are filled in part, and its serial phases |

## Kept

| Change | By itself |
|---|---|
| A protected span ends at a gap of 256 pages, and exclusive victims within one are copied too | The JVM's protecting and lifting fell from 1.4 to 0.55 µs a page fetched, between runs whose other steps differed by a third. With no held frames, the matrix product's fell from 4.2 to 3.7 s |
| No thread is kept waiting for an eviction while another lane is at the agent, until three quarters of the headroom are gone | Waiting for the agent fell from 0.43 to 0.22 s in the matrix product. Later runs ranged from 0.28 to 1.24 s, against 1.00 |
| A scattered prefetch writes the shared clock once a stripe, not once a page | Not timed |
| A memory node counts a frame's handles beside its pool, with no `Arc` | The allocation and its cache miss were about 0.6 µs a page in the profile. Not timed by itself |

## Not kept

[The patch](the-cost-of-a-page.patch) has the code of most, behind switches that were read from the environment.

| Idea | Result |
|---|---|
| Protecting dense groups of 48 exclusive victims, as the kernel frees held frames one by one | DuckDB's copying rose by 0.7 s and its dropping by 0.3, and its reading of pipes fell by 0.8 |
| Batches of 512 | 11.9 s against 11.5 for the matrix product, both by protection. A pipe of 2 MiB is beyond `pipe-max-size` |
| 15 shards, not 7 | DuckDB missed 194,000 and 221,000 times, against 176,000 to 204,000 |
| A whole region for any first touch in an empty one, and for any miss in one that left whole | Polars fetched 3.2 GB against 2.7, and DuckDB 7.3 against 6.4 |
| Leaving a begun eviction to be examined during fetches, however long that takes | Idle polling was 11% of DuckDB's wall time on one CPU, against 14%. There was little to gain |
| A memory node that looks for other work than demand datagrams only every 4 µs | Lone misses took 40.5 and 71.9 µs, against 43.4 and 70.6 |
| Moving a thread off a shared CPU by making all other waiting CPUs look busy | See below |

## Threads that share a CPU

The scheduler counts a CPU as idle while its poller runs, even if a thread waits there for a page. A trace of four threads that miss at random had them on four different CPUs for only
10 to 24% of the time. A thread moves when its own CPU is taken at the moment that it is woken: by the watchdog, the agent, or a poller that is evicting.

Pinning the threads from outside shows what there is to gain: 51, 42 and 51 µs a miss, against 56, 57 and 50. We cannot pin a program's threads, as it would see that.

Promoting the pollers of all occupied CPUs for one wake-up raised the time on four CPUs to 29% in one run and 5% in another, and misses took 63 and 52 µs against 55 and 63.
With a watchdog that woke only every 4 ms it was 52%. On a loaded machine the scheduler hardly searches for an idle CPU, so this should be tried again on a quiet one.

## Suspected regressions

Each was timed alternately with `ee1418c`. None showed consistently, but the noise would hide 15%. Spawning and the stall at a crash lean towards slower.

| Case | `ee1418c` | Later | Which build |
|---|---|---|---|
| A cache of 125%: Polars, matmul, xz, SQLite, JVM, in seconds | 3.8, 3.3, 7.5, 6.5, 6.7 | 3.6, 3.2, 4.9, 6.3, 7.4 | `0b8bd5f3` |
| 50%: Polars, matmul, SQLite | 5.9, 7.5, 19.0 | 6.7, 6.5, 15.6 | With these changes |
| xz at 25% | 21.9 | 21.8 | With these changes |
| `sk-bench spawn`, µs more than natively | 1,306, 1,572, 1,272 | 1,522, 1,486, 1,995 | `0b8bd5f3` |
| The same, while tests loaded the machine | 1,261, 1,323, 1,335, 1,401 | 1,137, 1,319, 1,315, 1,733 | `3fcf14e` |
| The stall at a memory node's crash, ms | 22, 16, 14, 23 | 20, 31, 20, 25 | `0b8bd5f3` |
| The same, when calm stalls were as long | 21, 23, 27, 29 | 25, 22, 40, 23 | With these changes |
| Polars at 25% with 48 memory nodes, seconds | 10.0 | 9.1 | `0b8bd5f3` |

The stall when a node falls silent was 810 to 985 ms, against 759 to 865. Writes alone to 48 nodes could not be compared, as today's benchmark does not speak that build's protocol.

To three nodes, writes of 64 pages from as many regions still take 9.2 µs a page of their CPU time. By the profile, about a third of that is idle polling.
