# Failure domains

Machines share power supplies and switches. Pages are dealt out in 512 groups, so among eight memory nodes every pair shares some: losing two at once killed jobs in four trials of seven.
Nothing could be configured, and two monitors on one machine could hold both copies of a page.

## Who knows a node's domain

| Option | |
|---|---|
| The leader reads its own `rack.toml` | Nodes are added without restarting the managers, so the leader's file may lack them |
| The node says so as it joins | A join is a stored command, and comes before the rack's version allows a new field. That is so in a new rack, and in an upgrade |
| **Each heartbeat says so, and the leader logs a change** | It needs no care about order: the domains are recorded as soon as the version has risen. A new node is placed for some milliseconds as if it were alone, so moves that would put two copies together are called off once it has spoken |

The names group copies the storage nodes' domains from the view into its own map, since its commits must judge receipts by replicated state.

## A rule or a preference

**For pages it is a preference.** Writes wait for a second copy, so a strict rule would stop every job once only one domain is left. Two copies in one domain still outlive a node.
They move apart when another domain has room, and `status` tells a group that is moving from one that cannot.

**For chunks it is a rule while three domains are up.** A preference is not enough: a write is confirmed by its first two receipts, and when a node is slow or full those can come from one domain.
So copies in one domain count as one, in the one place that counts them. That makes commits, repair, trimming and `status` all follow.
With only two domains the rule would have a write wait for the 4 s that it takes to count a dead node out, and would gain nothing, since one of the two has most of the names group. There the ranking merely alternates between them.

Old logs replay as before, because a map without domains counts each disk by itself.

## Admission

The reserve was the largest node, and is now the domain whose loss leaves least. Of six equal nodes, 2.34 nodes' worth may be reserved if each is alone, 1.88 in three domains, and 1.41 in two.

## The audit

Its domain has a manager and two nodes of each other role, and the check excuses no more for it than for one node of each role. One run on a busy host had a power loss, a freeze, a cut and emptied disks,
with 9,453 file operations, and broke no promise. Deaths were reported within 3.6 s. The longest file operation took 3.7 s, which is over the limit of 3 that holds on a quiet host.

## Not done

`df` counts room by disks, so it says too much if the domains differ greatly in size.
