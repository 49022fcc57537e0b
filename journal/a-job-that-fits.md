# A job that fits

Most jobs on most days fit their compute node. With default settings they took 1.26 times as long as on plain Linux, a forked pool 1.9 times, and a shell loop 2.6 times. Counts below are from a busy 32-CPU virtual machine with Linux 7.3.

## No trial

[A new job was squeezed](sizing-the-cache.md#trials-and-an-auction) to learn what it needed, also on an idle node. That lowered the peak for two of six everyday programs, by under a quarter. Every job that is run with `run` counted as new.
Now every job gets the idle cache. A short node still squeezes by the auction, and the manager still learns from that. The price is that a kind of job which was never squeezed is expected to need its whole peak.

## Locks in a borrowed cache

A job may lock half of its cache, and without a trial that is half of an idle node's. An independent test, by a model, locked 280M of a node of 600M. A later job with `--cache 500M` then took the node to 780M for good.
The trial had only made this smaller: a known job, a plain `mlock` or the trial's own 128M could do the same.

| Option | Verdict |
|---|---|
| Allow locks only in the cache that a job is guaranteed | The manager sets aside 16M. No Python could call `mlockall`, and a `MAP_LOCKED` of 20M that the last release locked would fail. It also misses `mlock` |
| Allow half of what the trial began with | It only makes the excess smaller again |
| Have the manager count locked pages, so that the later job waits or goes elsewhere | [Added later](admitting-by-present-use.md#locks). It spares that job the cut, but a lock can race with an admission, so the node needs a rule of its own too |
| **The node grants nobody what a borrower cannot evict** | Chosen. The pager already counts that, for every kind of lock, small private file mappings, agents and light processes |

The price is that a pinned cache can be cut, to 16M at the worst, where the node used to be overfilled. Its job may still lock half of what it asked for. The node learns of a lock at the job's next review, which any newcomer that needs its room brings about at once.

## Few reviews and scans

For one Python process that holds 300 MiB and spins:

| Thread | Before: % of a CPU, wake-ups a second | After |
|---|---|---|
| The monitor's workers, of which 0.5% and 54 are there with no job | 2.3, 278 | 1.3, 122 |
| The shim's main thread | 1.0, 193 | 0.2, 40 |
| The supervisor | 0.6, 50 | 0.1, 4 |
| The sampler, the surveyor and the finder of stalls | 0.9, 17 | The same |

Both intervals now follow the job's room: what it could touch at 4 GiB a second on each CPU. A review keeps no bound, since the pager holds a job to its last grant. But a grant that another job takes must reach its old holder,
so that one is woken. Every share of the auction changes a little whenever any job grows, which would have woken all. So a job takes what others were granted only when it is about to need it.

We left the sampler alone, as it is the only bound on hidden memory where there are no cgroups. So we did the samples of a forked job's peak, since a peak that is missed would give advice that gets the next run killed.

## Not paging at all

Only reasoned about. A process that is never paged saves its adoption, about 7 ms, and one of two stops in each mapping. But relatives that fork while they are light are each charged in full, and a later adoption cannot find out what they share.
So a pool that fits its `--mem` could be killed when its node became short. The cache's bound would also rest on a timer. And where huge pages are only for those who ask, the pager's make a large job faster than it is natively.

## Fewer stops

| Stops for one `/bin/true` from bash | Before | Lean | And one stop for an anonymous `mmap` |
|---|---|---|---|
| The child | 17 | 10 | 7 |
| Its death, and the parent | 6 | 5 | 5 |

The first and last columns were counted, and the middle one is read off a trace. What is left in the child is its birth, its `execve`, three anonymous mappings, `set_tid_address` and its exit.

- **Every anonymous `mmap` still stops.** A prototype that spared the small ones broke `mremap`, since we add `MAP_NORESERVE` and mappings that differ in it do not merge.
- **Its second stop** only put the register with the flags back. That is left out where the next instructions are the C library's `cmp`, `ja` and `ret`, since no caller can count on that register. Any other code still gets both stops.
- **Only mappings with `MAP_DENYWRITE` are spared,** which loaders give. A private mapping of `/dev/zero` would otherwise pass unseen.
- **Shared futexes still stop.** Short processes make none, and sparing them would end the leanness of every program that maps its locale's cache.
- **A job that is short of cache gives leanness up,** so room is made for libraries' data as before.
- **`getrusage(RUSAGE_THREAD)` still stops,** or its `ru_maxrss` would be too low. The supervisor now follows a thread that calls it, or `getcwd`, many times in a row.
- **The filter is put on the process's stack** for the moment of the call. A page of its own would take four more stops, and could fail at a limit.

A thread's start is no cheaper, and a process's first thread now also pays for the second filter.

## Where a job's CPUs lie

They were chosen at random among the idle ones. We put idle cores before a common NUMA node, since a busy sibling is usually said to cost more than remote memory. Our machines show one node, one cache and no siblings, so nothing was timed.

## On a quiet machine

`ef1ae9c5` against `5aca2671`, alternately, three runs each, on 32 EPYC CPUs with three racks side by side: `sk-bench slowdown --caches auto --pairs 1 --native-once`. These are medians, with the worst run in brackets.
The native times were taken once, in the machine's first and slowest minutes, so both columns are probably too low. Their ratio does not depend on that. The changes were timed only together.

| Slowdown | Before | After |
|---|---|---|
| Polars | 1.30 (1.42) | 1.12 (1.21) |
| Matrix product | 1.38 (3.13) | 1.22 (2.22) |
| JVM | 0.92 (0.97) | 0.83 (0.91) |
| xz | 1.12 (1.12) | 0.89 (0.93) |
| DuckDB | 1.33 (1.49) | 1.24 (1.31) |
| The forked pool | 1.44 (1.56) | 1.17 (1.23) |
| sort | 1.24 (1.37) | 1.17 (1.17) |
| SQLite | 1.10 (1.34) | 1.06 (1.26) |
| PageRank | 0.95 (0.96) | 0.73 (1.07) |
| **The nine** | **1.18 (1.33)** | **1.03 (1.20)** |
| `build` | 1.48 (1.69) | 1.25 (1.41) |

With transparent huge pages set to `always`, and a native run beside each, the pool took 1.48 (1.52), SQLite 1.05 (1.20) and the JVM 0.97 (1.25). So the pager's huge pages hide part of what is left. The pool's figures [were partly the benchmark's own fault](#what-the-pool-really-paid).

The loops below ran in bash, in `/rack`. Each figure is the median of three runs, in µs a round. The last three rows were switches in [one build](patches/spinning-and-light-limit.patch).

| | `/bin/true`: 1 CPU, 4 | `echo`, `sed` and `grep` in a pipe | Python with one thread |
|---|---|---|---|
| Plain Linux, beside the new build | 937, 1,018 | 3,085, 2,016 | 8,622, 9,292 |
| Before | 1,585, 2,290 | 5,603, 4,295 | 14,623, 17,530 |
| **After** | 1,374, 1,869 | 4,703, 3,604 | 15,615, 14,929 |
| That, after a checkpoint | 1,404 | 5,384 | 14,574 |
| No spinning while a process starts | 1,344, 1,669 | 4,510, 4,227 | 14,331, 17,059 |
| Spinning with up to twice as many threads as CPUs | 1,329, 2,017 | 4,425, 3,819 | 13,774, 17,571 |
| Light processes of up to 256 MiB | 1,415, 2,170 | 4,557, 3,902 | 10,977, 14,259 |

So a loop takes 1.5 times as long as natively on one CPU, and 1.8 times on four. Neither change to spinning wins in every column.
The larger limit spares a small threaded program its adoption, which its allocator's reservation of 128 MiB brings on. We did not keep it: that memory then grows by calls that do not stop, so the bound would rest on the scan.

## What the pool really paid

We took the pool's 1.5 for the price of paging its forks, and set out to leave them unpaged. A profile said otherwise. Its workers take 262,000 faults on the rack and 259,000 to 262,000 natively, and the pager hears of 630 faults in the whole job:
[the meter](metering-copies.md) already lets the kernel copy by itself.

Part of the cause was in `sk-bench`. It stops a native job's processes for each walk of their page tables, in the untimed run that finds the peak. It told that run by its having no cache to check, and `--caches auto` has none either.
So it stopped the *timed* job on the rack for a walk of five processes, four times a second, and never the timed native one. Every figure for a forked job with `auto` is too high by that. Pinned caches were not affected.

We first took that for most of the gap, and it is a little over a third. On a quiet machine of 32 EPYC CPUs, with four racks side by side and a native run beside each, eight runs gave these medians, with the worst in brackets:

| With default settings | Slowdown | Seconds on the rack |
|---|---|---|
| The pool, with the old benchmark | 1.27 (1.49) | 5.55 |
| The pool, with the mended one | 1.17 (1.27) | 4.87 |
| sort | 1.21 (1.42) | 6.76 |

The native runs alone varied by 30 to 50% there. Sort writes as much as it reads, and waits 0.45 s for files. Its compute monitor and shim take 2.3 s of CPU time, beside its own 11.

| What the pool still pays, in thousands of samples of a profile whose job has 11 | | Verdict |
|---|---|---|
| The sample of the peak at the first worker's end, and the count of each worker's copies | 0.17, while the job waits | Kept. A peak that is missed gives advice that gets the next run killed |
| Stops for 400 `mmap` and `munmap` calls of a MiB | 0.25 | Kept. They bound the cache |
| First touches, in the pager | 0.5 to 0.6 | The native job spends as much in its own faults |
| The meter's count of faults | About 0.2 | Kept. It bounds the cache |

So forks stay paged, and the known issue about a forked child's hard limits is as it was.

## A huge page that was cleared twice

The matrix product spent 8% of its samples clearing huge pages in its own thread, although the pager makes all its huge pages. Where a mapping may have huge pages, the kernel allocates and clears one *before* it looks for a userfaultfd, and then frees it.
NumPy asks for huge pages, and with Debian's default of `always` every large mapping may have them.

| Option | Verdict |
|---|---|
| Drop `MADV_HUGEPAGE`, and set `PR_SET_THP_DISABLE` for the rest | Only reasoned about. The program can see both, and its small children would inherit the second |
| Land prefetched regions with no fault | Only reasoned about. That fault is what moves a stream on |
| **Make an empty page table for each region that is prefetched** | Kept. The fault then takes the path for small pages. A `UFFDIO_COPY` from an unreadable page makes the table |

In a profile of four `numpy.ones` of a GiB, the job's samples in that path fell from 1,642 to 5. Much of their time only moves to the pager on a virtual machine, where the first touch of a frame is the dear one.
On the quiet machine the matrix product took 3.43 s before (3.21 to 4.67) and 3.30 s after (3.09 to 3.40), in four alternating runs: 1.16 and 1.11 times its native time. That is within the noise. It was not timed with `always`.

## What is left of the stops

Nothing new was found for two costs. [Every open still stops](watching-for-fifos.md) after a checkpoint, and only a BPF program or a narrower promise would end that.
A thread's start is bounded by tracing itself: in a prototype, a tracer with no filter took it from 28 to 69 µs, and the stops for its stack's mapping and its exit to 128, against the product's 200.
