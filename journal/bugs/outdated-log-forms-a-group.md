# Former members formed a second names group

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Three founders had been replaced one by one, and came back as spares, two with empty disks. At a start in which they booted
first, they formed a group from the first one's outdated log, and every file was swept away. Three empty founders with an old `rack.toml` founded an empty group.

**Cause.** The census ended once the voters of the newest log so far had answered, even with no log. And "every node" meant those in the node's own `rack.toml`.

**Fix.** Without a confirmed leader, a membership is believed only if all its voters (at least two) show it, or all other nodes have answered. One may be
missing if two voters agree, since one node cannot have gone on alone. "All nodes" includes those that the managers know of. A quorum of agreeing logs would not
do: one member that was dead all along and one restored backup make a quorum. Spares remember the group's id, and no group is founded while any does.

**Tests.** `former_members_that_start_first_wait_for_the_true_group_also_with_an_old_rack_file`, and those in `consensus/src/census/tests.rs`.

**Cost.** A new rack's storage nodes wait for the managers' first leader, which adds about 0.6 s to the first `up`. With no leader and a member's disk empty, the
group waits for the managers and for all spares but one. So does a rack of one storage node, at every start.
