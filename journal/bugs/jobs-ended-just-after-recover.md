# A job that started just after a recovery was ended with the older ones

**Found by.** A test that had to allow for it.

**How it showed.** A job that was submitted while the rack recovered ended as `NODE_FAIL`, though no node had failed under it.

**Cause.** There were two. Managers with old disks gave the job a node before the storage nodes had shown them their loss, and the new era ends every job that has one.
And after the storage nodes' recovery, a compute node began the job before it had heard that its session was over, and then restarted.

**Fix.** After a census, the leader gives no job a node until its log is vouched for. A compute node confirms its session before it asks for leave to begin.

**Test.** `a_job_that_is_submitted_while_the_log_is_in_doubt_outlives_the_news_of_a_loss` and `a_job_is_not_ended_because_its_node_had_yet_to_hear_of_recover`.
`managers_with_old_disks_give_no_id_again_while_the_storage_nodes_are_down` no longer allows `NODE_FAIL`, but seldom meets the race.

**Cost.** One read from the storage nodes at each start.

**What remains.** If the only witness of a loss is a node that is frozen or cut off, the era begins when it returns, and ends the jobs that run then. Waiting for every node would let one dead machine stop the rack.
