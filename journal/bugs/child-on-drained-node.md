# A drained node was given a job

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After `drain` had said that a node might be switched off, a nested `run` was started there, and died with it.

**Cause.** A draining node took any child, so that parents could finish.

**Fix.** It takes only the children of its own jobs, whose drain cannot be over.

**Test.** `a_drained_node_gets_no_child_of_a_job_elsewhere`.

**Cost.** A child that fits only on a drained node waits, or is refused if its parent can only wait for it.
