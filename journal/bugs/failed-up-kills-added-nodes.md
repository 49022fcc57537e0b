# An `up` that failed killed the nodes that it had added to a running rack

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** `up --memory 8` kept waiting for a frozen manager, while the new nodes took their share of a job's pages. Ctrl-C, or its own timeout, killed them all at once, and the job with them.

**Cause.** `up` stopped whatever it had started, so as to leave nothing behind.

**Fix.** It does so only if no node was running before.

**Test.** `an_interrupted_up_leaves_the_nodes_that_it_has_added_to_a_running_rack`.

**Cost.** After such a failure, it takes a `drain` or `down` to stop them.
