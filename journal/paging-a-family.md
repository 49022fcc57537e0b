# Paging forked workers as a family

The pool of forked Python workers was the slowest of the nine jobs, at 13 to 15x with a 25% cache. `reports`, which forks a worker for each of 48 tasks, took 16x at 75%.
We printed each process's cached and shared pages twice a second, beside counts of every kind of fill and eviction. Nearly all that follows was read off those lines.

Figures are single runs on four CPUs of a shared 32-CPU EPYC virtual machine, whose other CPUs were compiling. Runs of one build differ by up to 50% there, so trust the counts.

## The bound for the pool

Its workers make 2 million lookups, which touch 4.2 million pages, of 99,600 distinct ones. With the interpreter and the main table, one worker needs about 108,000 pages, and the cache holds 91,600.

| Who runs | Misses | Misses a second | Seconds for them |
|---|---|---|---|
| All four, with a quarter of the cache each | 2.4 million | 50,000 to 75,000 | 32 to 48 |
| One at a time | 520,000 | 21,000 to 24,000 | 22 to 25 |
| One that knew how often each page is used, in a simulation of the true trace | 190,000 to 240,000 | The same | 8 to 11 |

Natively the whole job takes 3.3 s. So with a lone miss at 42 µs no policy can bring it under about 3.5x, and none that lacks access bits comes near that.
In the simulation, first in, first out missed 358,000 times, reuse scores 330,000, a count of returns over the whole time away 282,000, and true LRU 278,000. Each 4 MiB more saved 6%.

One frame for all workers would not help, since they really change their pages: they cache strings' hashes in them.

## Load control could not see that one is better

It judged progress by CPU time, less a guessed cost for each fault. But a worker's CPU time was 20 µs a fault among the others and 18 alone, although alone it did five times as much between two faults.
So the choice was luck. One run gave up three quanta at once, and took 68 s with 2.4 million faults. With a quantum forced, the same build took 31.5 s with 581,000.

| Other measure of progress | Verdict |
|---|---|
| Instructions retired | Our virtual machines have no such counter |
| User time | Only reasoned about. It is sampled by ticks, of which a round would get one or two |
| How fast evicted pages return | Only reasoned about. Victims are much hotter in a small cache, which favours running together twofold |
| Faults, over the share of its pages that a thread lacks | Kept, for threads whose CPU time is all faults. It counts references if those are random |

That measure came to 85,000 a second alone and 94,000 together, where the true rates were about 118,000 and 62,000 lookups. A larger cache lacks colder pages, so we credit it 1.75 times.
That factor is from this one job, where 2.1 would be exact. For uniform references 1 would be, and such a job can lose up to that factor. The measure is not used if victims do not return soon, as in a cycle.

Two smaller things went wrong too. A held worker kept 15 MiB for good, in regions that had no owner because it had never faulted there. And a runner that merely lacked a CPU passed for one that did not fit, and got 30 s.

With all this the pool took 28.9 s, with 566,000 faults.

Later we ran one pair at each size against `0b8bd5f`, by when other changes to the pager were in too. That build's controller happened to choose well.

| Seconds, and thousands of misses | 75% | 50% | 25% |
|---|---|---|---|
| Before | 11.0, 44 | 10.3, 5 | 34.2, 587 |
| After | 8.0, 2 | 12.3, 5 | 30.9, 456 |

## Successors

The first runner does 13 of the 16 tasks. Each of the others then moved in by whole regions, of which a seventh is pages that no lookup uses, and missed about 50,000 times for its one task.
Moving in only with what its sibling had kept brought that to about 26,000.

## Evicting a frame from all its sharers

Each process chose its victims for itself. In the first 1.4 s of a full cache, `reports` evicted 247,000 pages from its workers and freed next to nothing, as the parent still had them all.
The workers then thrashed, load control began, and it evicted the parent. Now a stale frame leaves all its sharers in turn, and no quantum begins while two thirds of the cache are shared.

Each sharer still writes its own copy back, which is 410,000 pages for the pool where 90,000 would do. Writing them back before the fork would save about 0.5 s of that by our estimate, and was not built.

## Fork servers

A parent that only forks never faults, so its pages looked stale, and each that it lost was missed by every later worker.

| Option | Verdict |
|---|---|
| Leave it to the learnt ranking, and count a child's miss as the parent's | Only reasoned about. Nothing would bring the parent's pages back |
| Never evict a shared frame | Only reasoned about. A parent whose last pages are of no use to its workers would keep the cache for ever |
| Map the parent's heap from a memfd | Only reasoned about. It shows in `/proc` and `madvise`, and saves nothing for pages that are written |
| Give the parent a part of the cache, sized as in ARC, and prefetch into it what workers miss | Kept |

Its first version told a worker's first use of a page by the page's stamp. Runahead overwrites stamps, and a page that left all sharers after the fork passed for the worker's own.
So each trim of the parent argued for another. 24 workers that read all of a 192 MiB heap, with a cache of 192 MiB:

| | Seconds | MiB fetched |
|---|---|---|
| No fork server | 15 | 5,324 |
| First uses by stamps | 25 | 4,732 |
| And foreseen pages by the parent's table | 23 | 3,243 |
| By one bit for each page, kept | 12 | 1,117 |

## Delaying a fork

With a cache of 100%, three of `reports`' four workers fit. The fourth made all of them take a fault of ours for each page that they copied. Now its fork waits for another's end.

| `reports` with 518 MiB, each row on top of the last | Seconds | Thousands of faults | GiB written |
|---|---|---|---|
| With a fork server | 26.5 | 668 | 2.5 |
| A store unprotects one page and not four, unless it continues a run | 17.0 | 631 | 2.7 |
| Frames leave all sharers, and a lone copy needs no census | 13.6 | 608 | 2.1 |
| Forks are delayed | 7.8 | 41 | 0.2 |

At 75%, where the parent does not fit, it took 20.7 s against 25.0 before, and fetched 3.2 GiB against 12.4. What is left there is a fault for each copy, and workers' own misses.

## Not built: holding the frames of copies

A page that a store has copied leaves by write protection, not by [a held frame](holding-frames.md). To hold it we would have to know that the store has happened, and its thread may have taken a signal instead.
A new frame number does not prove it, since the kernel migrates pages. Such a page is exclusive once it has been fetched again, and the pool's runner has copied under 40,000 of its 1.5 million victims.
Its other victims that are not exclusive are shared ones, and those of regions that moved in whole.

## Shared memory

PostgreSQL at 50% missed 150,000 times, with a median of 43 µs in the pager, and yet got through only 5,000 misses a second. The rest was waking the mount's thread on one idle CPU, and the program on another.
We had guessed that prefetching wasted its cache, but without streams, strides and clusters it missed 334,000 times and took 58 s against 53.
With [colocation](file-speed.md) it took 36 s. We had [turned that down](supervising-calls.md#following-a-thread) for fear of starving the holder of the objects' lock, but the watchdog ends that within 6 ms.
