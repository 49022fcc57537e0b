# Taking turns

xz took 23 times as long with half of its memory cached, and we had not asked why. Its four encoders each probe a table
of their own, so any two of them fit and all four do not. The pool of forked Pythons is the same. Operating systems of the
1960s knew the cure: run fewer at once. For a pager that costs nothing to do, since a thread whose fault is not served
does not run. [The pager's page](../docs/internals/pager.md#load-control) says how it works now.

Each run was a one-host rack on a virtual machine of 8 AMD EPYC CPUs, four of them the job's. These machines were noisy:
native xz took from 2.4 to 6.9 s on them. So figures are slowdowns against the same machine's native time.

## Who gains

We first forced turns of 3 s on any job with several faulting threads (an early form of `SK_N` at `149f031`, before scouts). Single runs:

| | xz, 50% | xz, 25% | pool, 50% | matrix, 50% | Polars, 25% | DuckDB, 50% | JVM, 25% |
|---|---|---|---|---|---|---|---|
| All run | Over 15 | Over 15 | 11.4 | 3.2 | 2.3 | 2.6 | 8.5 |
| One at a time | 2.4 | 3.4 | 6.3 | 8.6 | 4.2 | 7.4 | Over 10 |

So the gain is large, and so is the harm. The pager has to tell which job it has.

## Deciding

- **Is the memory their own?** Each region remembers the last thread that faulted in it. Nearly all of xz's and the pool's
  faults are in the thread's own regions, against about 40% of DuckDB's and 20% of PageRank's. Under 75% we try nothing. A trial
  throws away what the cache has learnt, so we did not want to probe blindly. That was only reasoned about.
- **Is it worth a try?** When thrashing has cost about as much as refilling the cache in bulk would. Each failed turn makes
  the next wait four times as long.
- **Did it pay?** Progress is the threads' CPU time, less 5 µs a fault. Counting misses would not do, since one thread
  always misses less often than four. Every turn is followed by 50 ms of running together, to measure that again.
- **How many?** One, and then as many as fit at the size that the runners have. A number that thrashed is not tried again
  until they shrink. xz settles at two with half its memory, and one with a quarter.

## What went wrong

1. **Held threads spin.** With one runner, DuckDB seemed to make more than one CPU's worth of progress, and did not finish.
   We put that down to spinning, and now only runners count. A runner may spin too, for a thread that we hold, and then looks perfect: all CPU and no
   faults. So we evict one of its regions now and then, to see whether it comes for it.
2. **The census undid the move.** The pool at 75% got slower with turns, 11x against 7.7x. Its runner unprotected a region
   that it shared, and the [census](forks-and-the-cache.md) protected it again before it was copied. With that stopped it took 3.6x.
3. **An old baseline.** PageRank builds its graph on one thread, slowly, and then iterates on four that share it. A turn
   from the first phase lasted into the second, as it still beat the first: 7.7 s against 5.1. Now a turn ends as soon as
   its runners fault in others' regions, or many more threads want to run.
4. **Judging too early.** A runner first has to get its memory back, and does almost no work meanwhile. Evicting pages
   that forked processes share frees nothing until the last has lost them, so that could be slow enough to look like failure.
5. **Turns for a lone thread** bring its memory back in bulk after others have gone, as when the pool's parent ends. They
   seemed to cost SQLite 5% and PageRank 13%, whose one thread does not fit. Now its whole process must fit.
6. **A held thread could fault without end.** Its second report of a fault displaced the first, and we woke it for that one, so it faulted
   again. Counting stalls by their cause showed 538,000 of these in one run of xz, and 1.4 million in the pool (`9ac0e66`).

## Options that lost

All are switches at `149f031`, and `6b02c76` removed them. Medians of four or five runs in shuffled order, on one machine a column:

| | xz, 50% | xz, 25% | pool, 50% | pool, 75% |
|---|---|---|---|---|
| A miss brings its region, kept | 2.0 | 4.1 | 3.8 | 2.9 |
| And fragmented regions are made huge again (`MADV_COLLAPSE`) | 2.1 | 4.4 | 3.6 | 2.6 |
| And a poller leaves the idle class for a large fill | 2.1 | 4.1 | 3.6 | 3.1 |
| And three more of the runner's regions are prefetched | 2.8 | 6.1 | 3.6 | 2.6 |

Collapsing may give the pool a tenth, which is about the noise, and was not worth a second way of changing pages. Prefetching fetched
two to four times as much for xz: a thread owns much memory that it has finished with.

## The result

`19fe042`, with scouts, against the same build with no turn ever begun. Median and worst of three runs in shuffled order:

| | Together | With turns |
|---|---|---|
| xz, 75% | 3.8 (3.9) | 1.9 (1.9) |
| xz, 50% | 28.0 (28.0) | 2.2 (2.2) |
| xz, 25% | Over 56 | 4.5 (4.7) |
| pool, 75% | 6.2 (6.5) | 3.2 (3.3) |
| pool, 50% | 9.6 (10.2) | 3.1 (3.5) |
| pool, 25%, two runs | 16.0 and 16.2 | 16.6 and 16.8 |
| sort, 25% | 7.5 (7.5) | 7.4 (7.6) |
| DuckDB, 25% | 13.9 (13.9) | 12.1 (12.5) |
| JVM, 25% | 10.6 (12.5) | 10.2 (12.3) |
| matrix, 25% | 8.5 (9.4) | 9.3 (9.7) |
| SQLite, 75% | 3.0 (3.1) | 2.8 (2.8) |
| Polars, 25%, 24 runs on 8 machines | 2.8 (4.0) | 2.8 (4.0) |
| PageRank, 50%, likewise | 2.9 (3.7) | 2.9 (3.8) |

Polars has fast and slow runs either way. On one more machine its three runs with turns were all slow, 2.9 to 3.9 against 2.0 to 2.8.
It does sometimes try a turn, and gives it up within half a second or so.

xz now takes about what it would on two CPUs, or on one. Seven Pythons that start at once behind a cache of 40M, four times
over, took 3.4 s; without turns we had stopped them at 30.

## What is left

- **A thread that does not fit alone** gains nothing: the pool at 25%, and xz at 10% (still over 42x). One of the pool's workers
  misses about a quarter as often as four do, but three CPUs then wait for it.
- **Moving in** is over a third of the pool's time at 50%. A region takes 2 to 3 ms while the last runner's are written back.
- **Work that is not progress.** The `endless` workers of `workloads/thrash` keep touching their tables while they wait for each
  other. We cannot tell that from work, so each gets its 2 s: 6.6 s against 0.7. Workers that spin at a barrier lose the
  trials, 1.4 s against 0.8.
- We have not measured turns with a real network between the nodes.
