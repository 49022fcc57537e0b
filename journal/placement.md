# Where a page lives

Three needs bear on this. 5,000 new processes a minute must not swamp the manager. A hot range must
not pile onto one node. And a lost node must be rebuilt in seconds.

## Options

Only the last was built. The others were only reasoned about.

| Option | Against it |
|---|---|
| The manager gives each job or mapping its nodes, as LegoOS does | A call for each large `mmap`, a map that grows with the jobs, and a hot job on few nodes |
| Fixed pairs of nodes | The safest against two failures, but one node does all of a repair and takes all of its partner's reads |
| Hash each region straight to two nodes | No map, but also no place to record that a copy is half made, or which silent node still has the old one |
| Hash regions to 512 groups, and keep a map of those | A second failure during a repair is likely to hit something |

A region is 2 MiB, so a huge page comes from one node in one answer. It is keyed by the job and the page number, not the
address or the process, so `fork` and `mremap` move no data, and a child's pages lie beside the parent's frames.

## Measured

| | |
|---|---|
| Groups on each of 48 nodes that joined one by one (a test) | 20 to 23 |
| The busiest of six nodes under eight storms, with half of all touches on 6% of the pages (one host) | 1.07 times its share |
| ...with one node slow, and with one killed | 1.15, 1.03 |

## What it costs

Of 48 nodes, each shares its groups with about 21 others. If one of those fails too before the repair is over, about one
group in 512 is lost. A job with 1 GB away from its cache has 512 regions, so that hits it about two times in three, and
a large job for certain. With fixed pairs only one node of the 47 would be fatal, but the repair would run between two
nodes instead of 21 pairs, and so last that much longer. The chance of some loss is then about the same, and we chose the
short [window](earlier-figures.md#losing-a-memory-node).

We first got the order within a group wrong, so that [one node took in most writes](replicating-pages.md#a-wrong-guess).

512 groups are too few for ten times this rack, where each node would have two or three.
