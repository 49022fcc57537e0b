# A suspended job's only copy was given up though nothing was lost

**Found by.** An independent test of moves and suspensions, by a model.

**How it showed.** Eight suspended jobs were resumed while one compute node was cut from two storage nodes. Those that were offered to it ended as `NODE_FAIL`: "the storage nodes have lost its checkpoint". So did a job whose new node lost touch with the managers. Others were told that a process had crashed. And after a restart of the rack, a job whose pages really were gone stayed `SUSPENDED`.

**Cause.** Every `NodeFail` during a restore counted as a loss, every failed lookup as "no checkpoint", and copies that were out of reach as lost ones. A shim that declined a job exited, and the monitor preferred its death to its reason. Nothing looked at a stored job's pages before its resume.

**Fix.** Only `give_up` reports a loss, and only on an answer that proves one. A shim that declines waits to be killed. After any placement group has lost its last holder, the leader asks the holders of each stored job's home group, and ends the job if none has it. The map alone would be no proof, since a node that was still copying the group carries on with what it has. `suspend` is also refused when `/tmp` cannot be saved on a full rack, as it was over a quota.

**Test.** `a_suspended_job_outlives_a_node_that_loses_touch_while_it_restores_the_job`, `a_node_that_declines_a_job_says_why_and_reports_no_crash` and `a_suspended_job_fails_with_the_reason_after_the_whole_rack_has_restarted`. The last was not seen to fail for this reason. The cut and the full rack have only their scripts in `tests/reproductions`.

**Cost.** A job that is offered to a node which cannot reach its checkpoint waits for the grace time before another is tried. A standby checkpoint whose output cannot be replayed takes three tries before its job begins again.
