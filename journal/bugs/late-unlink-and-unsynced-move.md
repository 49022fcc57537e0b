# A stuck `unlink`, or a move that was never synced, cost a chunk a copy

**Found by.** One of those who checked the storage nodes, by reading.

**How it showed.** In tests of the chunk store. A copy that still counted was gone, until the next scrub found that out.

**Cause.** There were two.

- A node whose disk is stuck gives up its sweep, and with it the chunk's lock, while a thread is still in `unlink`. Repair could write that chunk again first, and the `unlink` then took the new copy.
- A node that was killed while it compacted a pack left the moved copies in the page cache only. The next start preferred them, removed the old pack, and never synced the new one. A power loss then took both.

**Fix.** The thread that removes or writes a chunk's file holds its lock. A start syncs a pack before it prefers a copy there to another.

**Tests.** `a_deletion_that_was_given_up_while_the_disk_was_stuck_does_not_take_a_later_copy`, `a_chunk_survives_a_kill_in_the_middle_of_its_move_and_then_a_power_loss`.

**Cost.** At a start, one sync for each pack with a second copy of some chunk.
