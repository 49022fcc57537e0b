# Admitting by use

Users ask for about twice their peaks. Servers that honour requests strand that half, and so did the rack, twice over.

## What may be bet

A bet on DRAM alone must kill somebody when it is lost. With [disks behind the memory nodes](cold-pages.md), the promise and the bet come apart:
every reservation has a place, and only speed depends on the estimate.

We had meant a guaranteed cache to count towards the promise too. It cannot: a page that is fetched stays on its memory nodes, so that it can be
dropped again without a write, and so a job with any cache may have its whole reservation there. The cache counts in the bet only.

To count it in the promise, a job at its limit would have to free the stored copy of a resident page before each write-back, and so write every page that it evicts,
clean or not. We have not built that: it would add a move to the protocol, and save only disk. Nor do we exempt a job whose cache is as large as its `--mem`. One of
600M with both at 1G wrote nothing, forked or not, but eviction begins before a cache is full, and a flush stores everything.

## Where the estimate comes from

| Option | Verdict |
|---|---|
| What running jobs use now | Only reasoned about. Jobs start small, so a burst is all admitted before any has grown, and every report would go through the log |
| A fixed share of the request | Kept, for jobs that we have not seen. It chooses their node, and never makes them wait for cache |
| **The peaks of the same command's earlier runs** | Chosen. Reports reach the log already |

Runs are matched by user, `-c`, `--mem`, name and arguments without their digits, so that dates may change. The name alone would make one kind of every `python3`.

## Waiting for cache

From the slowdowns at the time (1.4 with 75% of the peak, and 2.0 with 50%), a job that overfills its node's cache adds nothing to the node's rate, and
takes memory nodes' CPUs. Peaks seldom coincide, so we promise a cache 1.33 times. That figure was reasoned, and [has since been replaced](a-long-day.md#what-we-tried).

A job that waits for cache claims the cache but not its CPUs, or a backlog of large jobs would idle them all. Jobs that need under a quarter of their
CPUs' share always pass. Together they hold at most a quarter of the cache, so the largest job still fits beside them, and cannot starve.

## A day that proves nothing

`sk-bench long-day` was fixed before any of this was run. Its Pareto index is quoted from memory of the paper that it cites. We had only a shared host, with a
load above 100 on 24 CPUs, and ran the memory-heavy day there at a quarter of its scale, with 40 jobs:

| | Jobs an hour | CPUs held |
|---|---|---|
| Servers, packed by request | 379 | 40% |
| Servers, packed by true peak | 822 | 76% |
| The rack, which lost a manager and a compute node | 831 | 49% |

Every output was right. But the jobs ran in 0.55 of their native time on the rack, which cannot be: the host gave the rack's processes more of its CPUs than it
gave the native ones. So the rates, and the model that is calibrated on them, are void. Only the last column says something. The rack held 3.4 CPUs where packing
by request held 3.2 and by peak 6.1. That is a poor sign. The day's largest jobs nearly fill a cache, a compute node was away for a time, and 1.33 may be too careful.

The balanced day stopped when a tiny job outgrew a request of 32M, whose native peak our sampling had probably missed. Requests are now at least 96M. [Valid runs came later](a-long-day.md).

## A job that was killed within its request

A later CPU-heavy day stopped when a small Python pool, with a native peak of 107M, outgrew 215M. It did so again in four runs of five. Its parent of some 38M was light, and
so were the four workers, each charged for all that it shared. Only the size of the cache limited that, and a cache may be larger than `--mem`. The smaller job above may have met this too.

Measuring light processes by their proportional share would walk their page tables at every scan. Instead, a process is now paged before a fork that would take the light ones
past an eighth of `--mem`. The pool is then charged 126 to 132M.
