# A stale peer let a revoked user in

**Found by.** An independent test of [the fix for locked-out users](restarted-manager-locked-users-out.md), by a model. That fix had caused it.

**How it showed.** A user was revoked while one storage node was cut off. All other nodes crashed, the managers came back with old disks, and the cut was mended. The user's `submit` succeeded.

**Cause.** With no storage leader, a manager was content with one peer that had ever had the leader's list, however long ago.

**Fix.** The nodes that answer must overlap with those that stored each confirmed revocation (`are_witnesses` in `manager/src/revocations.rs`). Either of these is enough:

- All storage nodes but one, and at least two. Any two members are not enough, since both may have been replaced while they were away.
- Most managers, each of which has had the whole list since its process began. An older revocation is in that list, and a newer one went through the log of one of them.

Compute and memory nodes no longer count, and no node inherits a peer's standing.

**Test.** `managers_with_old_disks_trust_no_node_that_missed_a_revocation`, which failed in every run before, and `nodes_that_may_all_have_missed_a_revocation_are_no_witnesses`.

**Cost.** If two managers restart at once while two storage nodes are down, users get no answer until one of those is back. The administrator is served, and no job could start anyway.
The nodes that are left cannot tell that case from the one above, in which they were merely cut off. So the test that restarted all three managers at once asked for something unsafe. It now restarts them in turn.
