# Sizing a job's cache when its user did not

The aim was to keep 40% of the jobs' memory off the compute node, with the mix within 1.2x.

| Way | Verdict |
|---|---|
| A fixed share of each job | Ruled out by the curves. At 75% some jobs hardly notice, and others are already several times slower |
| Estimate the working set from access bits | There are none |
| Estimate a miss curve from how long evicted pages stay away | Only reasoned about. It says what more cache would save, but not what less would cost |
| Give each job an allowance of time, and steer by what it spends | Built first (`8846a67`) |
| Rent: each second that a job loses buys it cache | Chosen (`88ec26d`) |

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
