# A job that never ran ended as NODE_FAIL

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After `down` and `up`, jobs that were only queued ended as `NODE_FAIL`. So did any job that was given to a node between its failure and its fence.

**Cause.** The manager could not tell a job that had run from one whose order was never fetched.

**Fix.** A node asks leave before it runs anything, and the log records that. A job that has not begun goes back to the queue when its node is
fenced, and the old node can then get no leave. `run` reads no input until its job has begun, and follows it to the next node.

**Test.** `a_job_that_is_given_to_a_dead_node_runs_elsewhere`, `a_job_that_never_began_goes_back_to_the_queue_and_cannot_begin_on_its_old_node`.

**Cost.** One more commit of the manager's before each job starts.

**Not taken.** Starting jobs only on nodes that the leader has heard would have mended the restart, but not the seconds before a fence.
