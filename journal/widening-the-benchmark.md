# Widening the benchmark

## The problem

Every heuristic of the pager was tuned on the nine jobs of the mix, and programs outside it were up to 18 times slower at a 25% cache.
A number that we tune against stops telling us about programs that we have never seen. Nor had we timed a job of the size that users run.

So there are [three more groups](../workloads/README.md#the-other-groups). The mix is unchanged: for one seed, its `prepare` wrote the
same bytes for all nine jobs before and after its generators moved to a shared file.

## Which jobs are set aside

Choosing by hand would let us set aside the ones that look easy, or hard. Drawing three of nine could take away a whole kind, and leave
nothing like it to tune on. So the nine were named first, in three families, and from each the one whose name has the lowest SHA-256 was set aside.

| Family | For tuning | Set aside |
|---|---|---|
| Heaps under a tracing collector | `network`, `phrases` | `search` |
| Tables and indexes | `align`, `join` | `embeddings` |
| Processes and files | `reports`, `build` | `sessions` |

The draw took the only job that gathers from a read-only table and the only one that maps its input. It stands.

## Huge pages

We wanted native runs with huge pages on a machine that is set to `madvise`. None of these was built, as each leaves out part of the jobs:

| Way | Why not |
|---|---|
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Only glibc's `malloc`: not the JVM, Go, V8, jemalloc or CPython's arenas |
| A preloaded `mmap` that advises | Misses static programs such as Go's. Advised memory may also stall to compact, which `always` does not |
| `prctl(PR_SET_THP_DISABLE)` | Can only take huge pages away |

A half measure would make native runs slower than on stock Debian, and so flatter us. The machine has to be set, and results record how it was.
