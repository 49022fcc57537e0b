# Using the CPUs that a scout leaves idle

With [scouts](scouts.md), PageRank and the end of a sort go in phases: one CPU scouts, the rest of the fetches finish, and the
thread runs. A profile of PageRank at 25% showed its four CPUs spinning for over half of the time. Finding a page took 11 µs,
mostly in six reads of the process, and in sort 6.5 µs, mostly in steps.

We built two ways to fill that time. Both are switches at `2f4042f`, and `54beab3` is the first to build without the loser.
[Expeditions](looking-far-ahead.md) later took the place of the winner too.

## A party

Several scouts share one loop. Each takes the next *leg* of 128 laps, and gets there by running the shortcut without its
scattered reads, which costs PageRank a twentieth of scouting them. No state is copied: each starts from the thread's registers.

| PageRank at 25%, seconds, one run each | Alone | A party |
|---|---|---|
| A Xeon host, side by side | 76.9 | 67.0 |
| One EPYC machine | 132.0 | 112.2 |
| Another | 90.0 | 91.2 |

We had expected 2.5 times, and got about 1.1. Reads get slower when four CPUs make them at once. A party also fetches 13% more, we think
because its bursts need more free room. And fetching and evicting were always half of the work. Five small programs did not change.
Forced on sort, whose steps cannot be skipped, it took 43.6 s against about 35. So it is tried only where reads are most of
a trip, and it has to beat the other ways in the instruction's record. We kept it for the worst job's sake.

Three mistakes each made it useless until they were found:

1. A guest records the loop as the host did, saw only pages that had just been seen, and concluded that the trip was needless.
2. A guest that found nothing gave up its leg. The thread then missed in that gap, and the next party crossed what the last
   had fetched, found nothing, and gave up in turn. Now only the party as a whole stops.
3. It went blind at the end of the eight pages of its array that are fetched ahead. We made that 24 for every long trip, and
   **that cost DuckDB 15% at a 50% cache,** which we saw only because we also measured there. Its vectors are short. Now only parties look so far (`8a9ec00`).

## A head start

The thread is woken when its scout is half way, and the two run side by side. On paper that hides most of sort's own running.

| Sort at 25%, seconds | Without | With |
|---|---|---|
| One EPYC machine | 35.8, 32.6 | 36.8, 33.1, 34.0 |
| Another | 43.9 | 42.8 |

It lost. In one profile the time that the thread saved in trips reappeared as waits for evictions and for single misses.

## What did help: longer trips

| Seconds on a Xeon host, side by side | NumPy indexing | C++ map | Rust map | Go map | Search |
|---|---|---|---|---|---|
| At most a 128th of the cache | 3.3 | 4.3 | 7.9 | 5.5 | 2.0 |
| A 64th, kept (`3fda5e3`) | 3.1 | 3.8 | 6.1 | 4.7 | 1.5 |

A 32nd gave these another 8%, and sort and PageRank nothing. We left it, since each thread may have that much on its way and we had not
measured many threads. Errands of 64 pages instead of 32 changed nothing.
