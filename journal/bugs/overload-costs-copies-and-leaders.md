# Overload can still cost a copy or a leader

**Found by.** A review of the documents, by a model. The first two cases are open, and each has a test that is expected to fail. The third [was cured later](../backing-off.md#replicas-that-are-starved-together).

## A slow link to one of the last two memory nodes

That node is taken out of service, so pages have one copy (`a_slow_link_takes_neither_of_the_last_two_memory_nodes_out`).

Two promises conflict here. A dirty page leaves the cache only once two nodes have it, and the second copy can only cross the slow link. At 5 Mbit/s, 2 MiB take over 3 s, and one slow machine must stall no job for that long.
[Keeping the node was tried](no-repair-from-a-sick-node.md), and dropped for that reason.

## A cut link between storage nodes

New chunks can have two copies of three (`new_chunks_get_three_copies_while_a_link_between_storage_nodes_is_cut`).

A commit needs two receipts. A third copy counts once the leader has asked its node for it, which a leader that is cut from that node cannot do. Two cures were weighed, and neither was built:

- Pass the leader's request through a third node. That needs a new message.
- Have the leader hand over to a node that reaches both. When a node dies, the others notice at different times, so each death could then cause an election too.

## Starved storage nodes

They lose their leader, and files wait (`storage_nodes_that_get_a_few_percent_of_a_cpu_keep_their_leader`).

Followers could be more patient while they wait for CPUs themselves, as the managers are [with memory nodes](starved-racks-lost-pages.md). That was not built, since it would not be enough.
openraft 0.10.2 has a leader refuse writes unless a quorum has answered within `election_timeout_max` (its `Leader::is_lease_valid`), and that setting is fixed at the start. A longer one would slow every failover.
