# Managers that were cut off together fenced every compute node

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two of the three managers were cut from the rest of the rack for 8 s, but not from each other. When the cut healed, every job died, though all other nodes had been well.

**Cause.** They were a majority, and so had a leader and a witness for everybody's silence. Only a replica without a leader took such a silence for its own trouble.

**Fix.** While most storage nodes are silent, a compute node is suspected but gets no nearer to its fence, which could not hold then anyway. It has 2.5 s from their return.

**Test.** `replicas_that_are_cut_off_together_fence_only_the_compute_nodes_that_stay_silent_afterwards`.

**Cost.** A compute node that is lost along with most storage nodes is reported 2.5 s after their return, where it was at once. After the grace time the silent storage nodes are fenced, and this ends.
