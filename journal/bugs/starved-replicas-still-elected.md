# Starved replicas still changed their leader

**Found by.** `storage_nodes_that_get_a_few_percent_of_a_cpu_keep_their_leader`, which failed in 14 of 32 runs, sixteen at a time on a host with a load of 120.

**Causes.** [The first cure](../backing-off.md#replicas-that-are-starved-together) had three gaps. A line in the log for each granted pre-vote showed the last.

| Gap | Fix |
|---|---|
| Each pause counted as 150 ms of running. Three replicas that take turns hear their leader at every third, which came to 500 of the lease's 550 ms. One turn that the leader missed was enough to lose it | A pause of over a second counts as 20 ms. Shorter ones count as before, so that a merely busy rack replaces a dead leader as soon as it did |
| A successor's worst delay is remembered as a second at most, and the leader's own was 2.6 to 4 s, so it handed over | Between two starved replicas, only a fault of the network is a reason to hand over |
| A replica checked that it had not slept through the lease, was paused, and then had Raft answer the pre-vote | It checks after Raft's answer |

With the first two fixed, 11 of 32 runs failed at a load of 250, and with all three none of 32 at a load of 150.

**Tests.** That test, `a_lease_outlasts_twelve_rare_turns_but_not_sixty` and `a_leader_keeps_its_seat_while_all_replicas_are_seconds_late`. Only the first covers the third gap, and by chance.
It can still fail if the host stalls the test itself for over half a second while the leader alone is frozen, since an election is then right. That was seen when 32 racks started at once on eight CPUs.

**Cost.** Replicas that run less than once a second take up to 28 turns to replace a dead leader, where they took four.
