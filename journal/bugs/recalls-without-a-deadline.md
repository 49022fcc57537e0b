# Recalls without a deadline

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `ls` on a healthy node waited 15 s and more for a folder that a node at 5 Mbit/s had written to. With that node cut from two storage nodes, it waited for as long as the cut lasted.

**Cause.** A holder gave a folder back only once the chunks of all files that it had closed were stored, and nothing ended the session of a holder that was still heard.

**Fix.** Steps [no longer wait for chunks](lost-steps-took-other-jobs-with-them.md), so giving back takes one small message. A writer that reaches one storage node has that pass its chunks on.
And each recall has a deadline (`leader/holdups.rs`), after which the holder's session ends: 5 s if the managers suspect the holder, and otherwise 20 s, since the leader may then be
the sick one. The time is counted in commits, so a group that is slow itself blames nobody.

The deadline was at first a weapon: a job took a million shared locks under leases, which a recall then had to store, and every job of its node died. So at most 32 files have such locks, 16 each.

**Tests.** `a_job_cannot_pile_up_shared_locks_for_a_recall_to_store`, `a_holder_that_never_gives_a_recalled_lease_back_loses_its_session`, `a_node_that_reaches_one_storage_node_still_writes_but_gives_its_leases_back_unasked`.

**Tight.** For a holder that has lost power, the wait is [2.7 s of the 3 allowed](wait-for-a-lost-holder.md).

**Cost.** A compute node that is that slow loses its jobs, where it kept them. While a recall is over a quarter of a second old, the leader commits four empty entries a second.
