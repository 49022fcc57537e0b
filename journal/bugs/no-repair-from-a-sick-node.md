# A last copy on a sick memory node was never repaired

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two memory nodes of five were suspected one after the other, each for a cut link. A few groups never got their second copy, no job
started, and a job that could not reach its pages stalled for as long as the cuts lasted.

**Cause.** The second node was left with last copies, and the map named a node to copy them to. But repair never asked a suspected node for pages.

**Fix.** It asks one that is still a holder, which it is only if no other has the group.

**Test.** `last_copies_are_repaired_from_a_sick_memory_node`. The nodes that take the copies start only once the holder is suspected. At first repair could win that race.

**Cost.** If such a node is silent, each pull from it holds up other repair for 3 s. That takes two failures.

**Why that test lost its job on a busy host.** With four copies of it on two crowded CPUs, 3 runs of 15 did. Each time, the test's own relay in front of `memory-1` seems to have starved, since only that node was suspected, and before the cut.
Probes allow for their two ends' waits for a CPU, but cannot know of a relay's. The job went on with one copy, and the test then froze the node that had it. So the test now waits for both copies first.

We also tried never to blame one of the last two memory nodes for a slow link. Then 5 runs of 13 failed, on a busier host, because a stalled relay looks like a cut link. We did not keep that, since it would let one slow node stall every job.
