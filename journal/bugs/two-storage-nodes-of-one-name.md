# A storage node that woke after it was replaced fought its replacement

**Found by.** A tester of [the fix for other nodes](returning-is-not-restarting.md), on a running rack.

**How it showed.** The managers refused the old node, but it and its replacement each began a new life twice a second. Chunks stayed short of copies, and one more failure could leave the names group without a leader.

**Cause.** Only its membership waited. Its upkeep went on, and each new life ended the other's.

**Fix.** A storage node that sees its name at another address stops its upkeep and closes its port. Once the managers take it back, it restarts itself (`storage/src/start.rs`).

**Test.** `a_storage_node_that_was_replaced_while_frozen_keeps_out_until_its_place_is_free`.

**Cost.** None.

**Without a manager.** At first it learnt that only from the managers. Now it also stops when the metadata service shows a later life at another address (`a_storage_node_that_was_replaced_keeps_out_though_it_reaches_no_manager`). Its replica can still ask for votes, with a log that is behind.

**A second bug.** With the replacement frozen, the old node took its place back, and new chunks stayed short of copies until the replacement woke. Clients left an address only
if it refused connections or answered no ping, and a frozen process's kernel does neither. Leaving an address after a failed probe did not cure it, since nothing is probed before a copy has
timed out, after 30 or 60 s. Now a client turns to the address in the map whenever a disk has begun a new life
(`copies_are_made_again_when_a_node_takes_its_place_back_from_a_frozen_replacement`).
