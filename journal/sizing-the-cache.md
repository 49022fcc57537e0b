# Sizing a job's cache when its user did not

The aim was to keep 40% of the jobs' memory off the compute node, with the mix within 1.2x.

| Way | Verdict |
|---|---|
| A fixed share of each job | Ruled out by the curves. At 75% some jobs hardly notice, and others are already several times slower |
| Estimate the working set from access bits | There are none |
| Estimate a miss curve from how long evicted pages stay away | At first only reasoned about. It says what more cache would save, but not what less would cost |
| Give each job an allowance of time, and steer by what it spends | Built first (`8846a67`) |
| Rent: each second that a job loses buys it cache | Built second (`88ec26d`) |
| [A trial for new jobs, and an auction](#trials-and-an-auction), both by measured miss curves | Chosen (`8cb8e28`) |

## An allowance

A job starts with 55% of its memory local, and may lose a tenth of its time to paging. While it has time in hand its share
shrinks by 15% a second. Once it has overspent, the share grows within a fraction of a second, up to everything. Jobs
under 128 MiB are left alone. When the node is short, each job gets what it needs now before any gets room to grow.

**It missed both aims.** The mix ran at 1.23x, and the compute node held 6% *more* than the jobs' native peaks, since first
touches get huge pages. Every job overspent its allowance early and was given all it wanted.

One bug is worth remembering. The share was of the job's memory with equal stored pages counted once, so a pool of forked
workers looked as if it fitted when it did not, and ran at 21x. It is now of what the processes would each hold (`cbd1cab`).

## Rent

An allowance treats all jobs alike, but the same loss of time frees four times as much from a job of 2 GB as from one of
0.5 GB. So now a job starts with a fixed grant. Each second lost buys it 30% of its memory, and unless it is growing, its
cache shrinks by 5% a second.

| The mix, on quiet EPYC hosts | Slowdown | Kept off: of the peaks | Of the means |
|---|---|---|---|
| Allowance | 1.27 | -3% | 2% |
| Rent, 1,000 MiB at first, counting only stalls | 1.37 | 17% | 2% |
| The same, counting background work too | 1.34 | 13% | -1% |
| 768 MiB, 50% a second, only stalls | 1.36 | 16% | 6% |
| 512 MiB, 200% a second, only stalls | 1.35 | 8% | 4% |
| *A later build, on another host:* allowance | 1.16 | -7% | 3% |
| Rent, 1.5 GiB at first (kept), twice | 1.14, 0.91 | 6%, 5% | -4%, -6% |

Each row is one run of each job, against one native run made while the host was busy with other jobs. So the slowdowns are
too low, and serve only to compare rows. The first trials of rent also shrank a growing job's cache.

**Rent misses the aim too, and its win is narrow:** lower peaks, but higher means. The smaller grants lose on the forked pool
(3.0x to 4.4x), whose workers each fetch what their parent had evicted. The grant of 1.5 GiB was chosen knowing that, so it
fits this mix better than it may fit others.

These jobs last 2 to 6 seconds and use nearly all that they allocate. Picking each job's cache from the measured curves, with
hindsight, we found no choice that keeps more than about 23% off within 1.2x.

## The miss curve

The advice used to double the cache of a job that had stalled. Now the pager notes, for each fill, how many other fills its page was away for. A cache
larger by that many pages would have kept it. The time that was lost is divided among those sizes.

Counting every refault alike, as Linux's working-set code does, **advised far too little.** After a run at 50%, `sort` was told that 53% would do, and
then lost 2.6 s where 0.9 were predicted. With no access bits we evict hot pages too, and they come straight back. They look as if a few more pages would spare them,
but they go on for as long as anything is evicted. Each refault now counts in proportion to its absence.

Two more corrections came from following the advice. We had shortened distances to allow for random misses that bring the same page twice, which is exact
for uniform access. It advised `xz` 67%, which cost 45%, so it went. And threads that [take turns](load-control.md) refault within a small part of what all need, so
their losses now count against a cache that fits.

The pager also times only about half of a real delay: PageRank at 50% was 6.5 s slower than with a cache that fits, and 3.5 s were seen. So 8% is tolerated, for a promise of 20.

## Trials, and an auction

Rent squeezed every long job, on a node with cache to spare too. That buys nothing but knowledge, which is needed only once. On [a long day](a-long-day.md) it cost
jobs an hour. So now only a job that the manager has not seen is squeezed (`8cb8e28`). It is an allowance again, but when that runs short the cache grows to what the curve says, and
not to everything. Known jobs get all that is idle, and when the node is short they bid by their curves.

Share of the native peak that was held, in one to three runs each on noisy machines:

| | pandas | lightgbm | spark | dask | warehouse | corpus | training |
|---|---|---|---|---|---|---|---|
| Rent | all | all | 92% | 94% | 92% | all | 73% |
| A trial from 30% of `--mem`, tolerating 12% | 50% | 50% | | all | 99% | 98% | 88% |
| **Tolerating 8%, and less once that has freed little** | 62% | 53% | 96% | all | all | all | 88% |

The large jobs need all their memory at some time, and paid 13 to 19% to show it, which is why a trial that frees little now earns less. They then paid 2 to 9%.

**The aim is still missed, and no policy could meet it:** the everyday jobs are over 1.2x with a cache that fits. At a fixed 60%, they took 1.3 (pandas), 1.6, 1.6, 2.2 and
18 times (PostgreSQL) as long as natively, and the large ones 1.2, 1.5 and 3.9 times.

A trial is worse than hindsight. Spark loses less at a fixed 60% than in a trial, which starts too low, runs into debt during one burst of growth, and then gives way entirely.
We have not tried trials that begin where the last one ended.

## Following the advice

On [the everyday jobs](earlier-figures.md#sizing-the-cache), the margin of 8% for a promise of 20 was too small. PostgreSQL lost 43 and 33 s at 50%, of which the pager timed 10 and 7,
and 7 s with the advised cache, of which it timed 0.4. Most of its memory is shared, and a miss there goes through FUSE, whose round trip lies outside the pager's clock. That is
our guess at the cause, and we have not traced it. A job that has waited little is no longer told that its cache "is known to be enough".
