# On a well-filled rack, a silent storage node stalled a writer for 35 s

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** With one follower frozen, a job deleted a file that took most of the rack, and wrote it again.

**Cause.** The leader sent no deletions to anybody while it waited 5 s for the silent node, so the others were still full. The writer then waited 30 s for the silent node before it asked them again.

**Fix.** Each node's deletions wait only for that node. A writer asks full nodes again every second, and stops waiting for nodes that have been counted out.

**Test.** `a_writer_that_has_met_full_disks_does_not_wait_for_a_silent_node`.

**Cost.** None.
