# Switching within a run

What is left of [a lone miss](asking-first.md#what-bounds-it-now) comes in pieces of 1 to 3 µs, and two runs of one build differ by 10%. So whole runs cannot tell which small change pays.
[They even suggested](timing-each-heuristic.md) that early requests do not. **No new change that we tried here gains a job 5%.**

## The method

Every 17 ms, a hash of the clock sets each of eleven switches on or off, in the pager and the memory nodes alike. We count the misses in each such slice, and subtract the mean of its two neighbours.
A regression on the switches then gives each one's effect on the rate of misses. One run resolves about 0.6%, also on a busy machine. [The patch](patches/switching-within-a-run.patch) has the switches and the script.

It suits only changes that act at once and leave the number of misses alone. It cannot judge a policy, or runahead in a job where that finds pages.

## Results

Figures are the percent more misses served in a second, at a 25% cache. Each cell has three runs on a quiet EPYC machine with three racks side by side, and then those on a busy Xeon.
In all of them the memory nodes [slept too often](bugs/a-memory-node-spun-on-its-jobs-cpu.md). That made misses longer, and so these shares smaller.

| Switch | SQLite | The pool | JVM | Verdict |
|---|---|---|---|---|
| No early requests | -5.2, -5.6, -5.5; -10.2, -9.8 | -1.0, -4.5, -3.8; -8.3 | 1.2, -0.5, -0.7; -1.2 | They stay |
| No search of relatives for a copy while load control is in force | | 2.2, 3.5, 1.3 | | **Kept** |
| A spinning thread waits for all of a fill of up to four pages, and so does not fault on the companion | -0.7, -1.0, 0.6; 1.7, 4.2 | 0.3, 0.5, -0.8; 1.1 | | Only one kind of host gains |
| Eviction ranks a region at a time, and lets faults have the shard in between | 0.7, -0.3, -0.3; 0.0 | 0.0, -0.7, -2.7 | 1.7, 1.4, 0.5; 0.3 | Too little for its 50 lines |
| A lock is spun for nine times as long before its first nap | 1.1, 0.6, 0.8; 1.2 | 1.1, 1.5, 2.3 | 0.0, -0.3, 0.9; 0.2 | Too little, as it would cost more when the holder has lost its CPU |
| No episodes of runahead | | | 2.0, 0.2, 3.7; 1.0 | This bounds what pausing fruitless episodes could gain |
| A node's poller does not yield | 1.1, 2.1, 0.7; 1.9, 0.8 | -0.2, 2.9, 0.7; 0.1 | -0.5, 0.3, 0.8; -0.6 | Too little, as pollers may share a CPU |
| It looks at its datagrams seven times for each look at its links | 0.5, 1.0, -0.4; -2.1, -1.1 | 0.2, 0.4, -1.5; -2.1 | 0.5, 1.0, 0.2; 0.2 | Nothing |
| Two victims are examined between polls, not four | | | -1.2, 1.0, -0.4; -1.2 | Nothing |
| A ready thread does not wait for another's fetch on its CPU | | | -2.5, -3.2, -2.2; -0.6 | The wait stays |
| A thread that shares a CPU is not sent elsewhere | | | -0.7, -0.8, 0.1; -2.7 | The move stays |

We also left out the wake-up of a thread that seemed to be still spinning. The job hung, as its spin may have ended.

## Where the jobs' time goes

These are from a line of counts for each second of the same runs.

| Job | Phases |
|---|---|
| SQLite, 28 s | Loading and indexing take 7 s, and move 350,000 pages each way in bulk. The look-ups take 19 s, with 270,000 misses of 1.9 pages each. Freeing the database takes 1 to 2 s |
| The pool, 47 s | The parent loads for 4 s. After the fork, each worker writes back its own copy of the heap, which takes 2 s. One worker then misses alone for some 28 s, with 1.2 pages a miss. The other three move in and finish in 8 s |

So SQLite's and the pool's three pages a miss are not waste at each miss. About half of them move in bulk, in phases of their own. Only the JVM's misses bring many pages, and [it is slower without those](timing-each-heuristic.md).

## Foresight across independent look-ups

Runahead could give up a look-up at its first absent page, and go on to the next. We did not build that. In these three jobs it fails on cost even if it foresaw everything. [Traces of the hard jobs](foreseeing-look-ups.md) came later, and show more hope there.

| | SQLite's look-ups | The pool's workers | JVM |
|---|---|---|---|
| Native CPU seconds, once each on the busy Xeon | 3.8 | 8.4 | 32.8, with collection |
| For each miss, µs | 14 | 17 | 28 |
| Interpreting that, if the program runs only one instruction a nanosecond and a step takes 6 | 84 | 100 | 170 |

A miss takes 30 to 60 µs. These look-ups run in bytecode interpreters and parsers, which no slice can skip, and each level of a chain would need another pass. Three idle CPUs would at best break even for SQLite.
The idea may still suit a compiled loop with a short body. This is an estimate: our machines have no counter of instructions.
