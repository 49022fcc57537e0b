# Admitting by what jobs use now

The manager [went by earlier runs and by half of the request](admitting-by-use.md), and never looked at a running job. So a new kind of job counted for nothing on its node however large it grew, and a known one for its mean however little of that was in use.
A rack-wide limit counted every job as halfway between its mean and its peak, cold pages included. In a simulation of the reference rack, that limit alone took a memory-heavy day from 0.94 of overcommitting servers to 0.80.
The rules below follow that simulation. Their constants are reasoned, and were not tuned on a real day.

## Where the figures go

| Option | Verdict |
|---|---|
| Through the log | Every replica and snapshot would have them. But they change twice a second on every node |
| A few sums for each node, in heartbeats | A job that has ended would still count for a second, just when its room is given away |
| **The 64 largest jobs of each node, in heartbeats** | Chosen. The leader ignores a job that has left. Sizes are rounded, and it makes an entry only when they have changed while a job waits and a CPU is free |

## The rack-wide limit

Dropping it altogether would start a whole array of a new kind at once, each task on a guess that nothing checks. So it stays for guesses and for pinned caches, at a third of the request and not a half. Known jobs are held only to their node's cache.

A guess lasts until the job has stopped growing. A fixed half minute was our first plan, and would have admitted another batch of slowly growing jobs every half minute.

## Cold pages

Without access bits, only a full cache shows what is cold. A node that loses no time therefore counts an eighth less than its jobs hold, and is filled until it evicts. If it still loses no time, a squeezed job counts as what it has kept, and the node takes more.
Once paging costs 5% of its CPU time, it takes no more large jobs.

## No job starves

Any job may start beside a quarter of the cache, which is all that small jobs can take. Counting measured use in that quarter would have let a stream of attached jobs, which never wait, keep a large job out for ever.
So their use steers jobs elsewhere, but does not close a node by itself. A large guess used to pass every job that waited for cache, and now stops once that job has claimed its node.

## Locks

A job with `--cache` now waits until that fits beside what its neighbours have locked. We count only locks, and not all that cannot be evicted at the moment: a small process that is not paged yet would be as soon as its node was short.
Children are exempt, since a parent that waits for one would never unlock. Our first count had no bound, so a job of 3M that locked 2G of untouched addresses closed its node to every pinned cache.

## Moving a job

A drain's moves go before the queue. For relief that would starve wide jobs, since the emptiest node is the one that is being cleared for them. So a move takes only what no waiting job has claimed, and on a rack whose queue never empties it is rare.
It takes the largest job that fits whole on the other node. A job that could not be moved is not tried again, since each try pauses it. Nobody is suspended: that cost a tenth of the rate in the simulation.

An independent test, by a model, had two such jobs publish a host and a port, as a notebook does. One was moved, and its address then refused connections. An operator who drains a node accepts that, but nobody had asked here.
So the order says that the move is unasked, and the node refuses it once the frozen job shows such a port. A flag in the heartbeat would have missed a port that was opened a moment before.
The job's host name still changes, so these moves are now [off by default](bugs/host-name-changed-unasked.md).

## Why `spill` still stops at seven times

All reservations must fit twice in the memory nodes' DRAM and disks. With seven times their DRAM on disk, the reference rack can reserve 1.2 times all its DRAM, and the simulation loses 30% of a memory-heavy day to that. We meant to let the default follow the disk.

| `spill`, in capacities | The reference rack reserves, in all its DRAM | Records, if jobs fill that with whole regions | With one page in each region |
|---|---|---|---|
| 7 | 1.2 | 20% of the memory nodes' DRAM | 76% |
| 9 | 1.5 | 25% | 95% |
| 18, the most that a node allows | 2.9 | 49% | 180% |

Records cannot spill. A lone page needs 800 bytes of them for the 8 KiB that its job is charged, so beyond about nine times an admitted job could be killed within its `--mem`. That takes jobs which touch under 1% of their regions, and fill half of the rack so.
It is unlikely, but a default must keep the promise. So the operator chooses, and `status` says when it matters. Records of under 400 bytes for a lone page would let the default follow the disk. Beyond 18 times, the 107 bytes of every page are the bound.
