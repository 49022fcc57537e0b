# Admitting by use

Users ask for about twice their peaks. Servers that honour requests strand that half, and so did the rack, twice over.

## What may be bet

A bet on DRAM alone must kill somebody when it is lost. With [disks behind the memory nodes](cold-pages.md), the promise and the bet come apart:
every reservation has a place, and only speed depends on the estimate.

We had meant a guaranteed cache to count towards the promise too. It cannot: a page that is fetched stays on its memory nodes, so that it can be
dropped again without a write, and so a job with any cache may have its whole reservation there. The cache counts in the bet only.

## Where the estimate comes from

| Option | Verdict |
|---|---|
| What running jobs use now | Only reasoned about. Jobs start small, so a burst is all admitted before any has grown, and every report would go through the log |
| A fixed share of the request | Kept, for jobs that we have not seen. It chooses their node, and never makes them wait for cache |
| **The peaks of the same command's earlier runs** | Chosen. Reports reach the log already |

Runs are matched by user, `-c`, `--mem`, name and arguments without their digits, so that dates may change. The name alone would make one kind of every `python3`.

## Waiting for cache

From the slowdowns at the time (1.4 with 75% of the peak, and 2.0 with 50%), a job that overfills its node's cache adds nothing to the node's rate, and
takes memory nodes' CPUs. Peaks seldom coincide, so we promise a cache 1.33 times. That figure was reasoned, and not tuned.

A job that waits for cache claims the cache but not its CPUs, or a backlog of large jobs would idle them all. Jobs that need under a quarter of their
CPUs' share always pass. Together they hold at most a quarter of the cache, so the largest job still fits beside them, and cannot starve.
