# Names outgrew the disks, and stopped every storage node for good

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After a job had met `ENOSPC`, it went on making links. Log and snapshot outgrew the fixed reserve, and all three storage nodes exited, at every start.
Nothing bounded the names' memory either: 49,152 long links took 700 MB of each replica.

**Cause.** Only the number of inodes was bounded, the reserve did not grow with the names, and a thousand log entries of any size were kept beside each snapshot.

**Fix.** The state counts what it takes (`names/room.rs`). Each node measures five times a second how much it could hold, and reports changes (`store/space.rs`): a third of its disk's room,
an eighth of its memory, and no more than its `capacity` or 8 GiB. Nodes that share a file system divide those. Chunks leave room for three times the names. Near the limit, delegations and large drafts of `/tmp` end first, since their
steps cannot be refused. Then new names get `ENOSPC`, and last new extents. Deleting always works. The kept log is bounded in bytes, and a failed rewrite leaves no half file.

The same reports make the catalog's free space follow the disks'. It used to be fixed at a node's start, so freeing a disk did not help.

We also read the state machine for recursion, panics and other growth. It has no recursion, and each `expect` follows from the tree's own invariants. Locks have a bound of their own.

**Tests.** `a_rack_that_is_full_of_data_and_then_of_names_stays_up_restarts_and_can_be_emptied`, `names_take_no_more_than_the_nodes_capacity_however_large_their_disks`,
`space_that_is_freed_on_the_disks_is_used_without_a_restart`.

**Cost.** About 2 KB of each disk is kept free for each file. The snapshot's format.

**Not covered.** The smallest of three or more limits does not count, so that one disk that something else fills cannot stop the rack. A member whose disk is truly full [waits for room](full-disk-ends-a-replica.md).
