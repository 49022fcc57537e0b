# A job was killed at its old time limit after an extension had been confirmed

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** The node's monitor paused for 2 s around the limit.

**Cause.** The node acted on its own clock before it had fetched the order.

**Fix.** It reports the limit that it knows, and the leader refuses if the job has more. Confirming an update only once the node has it would have let a silent node block `scontrol`.

**Test.** `a_node_is_told_not_to_end_a_job_at_a_time_limit_that_has_been_extended`. It cannot run on the old code.

**Cost.** Without a manager, a job gets up to 1 s more. A node that can reach no manager still goes by the old limit.
