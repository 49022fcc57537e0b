# A last copy on a sick memory node was never repaired

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two memory nodes of five were suspected one after the other, each for a cut link. A few groups never got their second copy, no job
started, and a job that could not reach its pages stalled for as long as the cuts lasted.

**Cause.** The second node was left with last copies, and the map named a node to copy them to. But repair never asked a suspected node for pages.

**Fix.** It asks one that is still a holder, which it is only if no other has the group.

**Test.** `last_copies_are_repaired_from_a_sick_memory_node`. The nodes that take the copies start only once the holder is suspected. At first repair could win that race.

**Cost.** If such a node is silent, each pull from it holds up other repair for 3 s. That takes two failures.
