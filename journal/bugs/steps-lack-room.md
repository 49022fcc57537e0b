# Admitted jobs on two nodes failed for lack of room

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Four `sbatch -N2` jobs were all started. Their steps then deadlocked, and the manager failed one.

**Cause.** Only the first node's memory was reserved.

**Fix.** A job reserves memory for all its nodes, and starts only when that many are up. Its steps borrow from that reservation.

**Test.** `a_job_on_two_nodes_starts_only_with_room_for_its_steps`.

**Cost.** Fewer such jobs run at once, and one that can never fit on all its nodes is refused.
