# Widening the benchmark

## The problem

Every heuristic of the pager was tuned on the nine jobs of the mix, and programs outside it were up to 18 times slower at a 25% cache.
A number that we tune against stops telling us about programs that we have never seen. Nor had we timed a job of the size that users run.

So there are [three more groups](../workloads/README.md#the-other-groups). The mix is unchanged: for one seed, its `prepare` wrote the
same bytes for all nine jobs before and after its generators moved to a shared file.

## Which jobs are set aside

Choosing them ourselves would let us set aside the ones that look easy, or hard. Drawing three of nine could take away a whole kind, and leave
nothing like it to tune on. So the nine were named first, in three families, and from each the one whose name has the lowest SHA-256 was set aside.

| Family | For tuning | Set aside |
|---|---|---|
| Heaps under a tracing collector | `network`, `phrases` | `search` |
| Tables and indexes | `align`, `join` | `embeddings` |
| Processes and files | `reports`, `build` | `sessions` |

The draw took the only job that gathers from a read-only table and the only one that maps its input. It stands.

## Sizes

The aim was the mix's: 2 to 6 s on four CPUs and 0.3 to 2 GB. Only native runs decided. The host was shared, with a load of 20 to 30 on 32 CPUs,
and the mix's `sqlite` and `jvm` took 9.8 and 9.3 s there, twice their usual. So these times are high too.

| Job | Peak | Seconds | | Job | Peak | Seconds |
|---|---|---|---|---|---|---|
| `network` | 406M | 5.4 | | `embeddings` | 564M | 2.9 |
| `phrases` | 648M | 7.8 | | `sessions` | 713M | 2.0 |
| `align` | 524M | 5.3 | | `pandas` | 1.1G | 6.1 |
| `join` | 321M | 10.2 | | `spark` | 1.2G | 25.6 |
| `reports` | 410M | 5.0 | | `dask` | 1.7G | 9.4 |
| `build` | 839M | 4.5 | | `lightgbm` | 546M | 8.5 |
| `search` | 318M | 5.8 | | `postgres` | 368M | 14.2, at a load of 45 |

Spark cannot meet the aim. With a hundredth of the data it took 37 s at a load of 45, so most of its time is its start.

Two jobs first escaped the measurement. `pg_ctl` detaches the server, so PostgreSQL's peak came out as 34M. And Python does not wait
for the JVM that it starts, so Spark's CPU time came out as 1.2 s. Now the server is the script's child, and `spark-submit` starts
the job. Spark's figures above are from before that. A job must stay one process tree, and wait for its children.

Each Large job had one native run in full, at a load of 40 to 800, where wall time says nothing. So they were sized by CPU time:
16 CPUs cannot spend 960 s of it in under a minute. Load inflates CPU time too, so **the minute is not confirmed on a quiet machine.**

| Job | The full run | Then |
|---|---|---|
| `corpus` | 23.3G, 1,175 CPU s | Unchanged |
| `warehouse` | 25.1G, 537 CPU s, with 200 million sales and three reports | Eight reports, which at a tenth of that size took 2.5 times the CPU and 1.6 times the memory. So 150 million sales, and a limit under which it should not spill |
| `training` | 24.3G; stopped while training, as its threads spun at barriers | At a tenth of the size, 1 tree took 22 CPU s and 60 took 68. So 150 trees |

## A storm that cannot be foreseen

The old load gave each thread its own pages, at addresses from a counter. Running fewer threads would shrink its working set, and running
ahead could compute its addresses, so either might meet the target with no miss being faster.

A chain of pointers fixes only half of that: a helper that fetches each page itself could still walk the chain ahead of the thread. So the next
address is a hash of a word in the page and of the clock after the touch. The compiled loop does use the loaded word, and not the value that it
is checked against. On the rack, 95% of touches missed with 94% of the pages outside the cache, and no thread made under 86% of its share.

The first figures, at `4125f2b`, 1G of pages and a 64M cache, in two rounds of 2 s at a load of 35:

| CPUs | Threads | Misses a second | p99 |
|---|---|---|---|
| 1 | 2 | 14,400 | 0.8 ms |
| 4 | 8 | 33,600 | 2.1 ms |
| 16 | 32 | 46,100 | 4.4 ms |

## Huge pages

We wanted native runs with huge pages on a machine that is set to `madvise`. None of these was built, as each leaves out part of the jobs:

| Way | Why not |
|---|---|
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Only glibc's `malloc`: not the JVM, Go, V8, jemalloc or CPython's arenas |
| A preloaded `mmap` that advises | Misses static programs such as Go's. Advised memory may also stall to compact, which `always` does not |
| `prctl(PR_SET_THP_DISABLE)` | Can only take huge pages away |

A half measure would make native runs slower than on stock Debian, and so flatter us. The machine has to be set, and results record how it was.
