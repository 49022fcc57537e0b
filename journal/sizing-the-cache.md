# Sizing a job's cache when its user did not

The aim was to keep 40% of the jobs' memory off the compute node, with the mix within 1.2x.

| Way | Verdict |
|---|---|
| A fixed share of each job | Ruled out by the curves. At 75% some jobs hardly notice, and others are already several times slower |
| Estimate the working set from access bits | There are none |
| Estimate a miss curve from how long evicted pages stay away | Only reasoned about. It says what more cache would save, but not what less would cost |
| Give each job an allowance of time, and steer by what it spends | Chosen (`8846a67`) |

A job starts with 55% of its memory local, and may lose a tenth of its time to paging. While it has time in hand its share
shrinks by 15% a second. Once it has overspent, the share grows within a fraction of a second, up to everything. Jobs
under 128 MiB are left alone. When the node is short, each job gets what it needs now before any gets room to grow.

**It missed both aims.** The mix ran at 1.23x, and the compute node held 6% *more* than the jobs' native peaks, since first
touches get huge pages. Every job overspent its allowance early and was given all it wanted.

One bug is worth remembering. The share was of the job's memory with equal stored pages counted once, so a pool of forked
workers looked as if it fitted when it did not, and ran at 21x. It is now of what the processes would each hold (`cbd1cab`).

We built only this one design. It suits long jobs with cold memory, which the mix does not have: these jobs last 2 to 6
seconds and use nearly all that they allocate. Evicting 40% of such a job once, at about 4 µs a page, already costs it a
tenth of its time, before any of it comes back.
