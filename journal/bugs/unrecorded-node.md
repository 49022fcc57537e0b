# A killed `up` left a node that `down` did not stop

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** In 6 of 58 racks whose `up` was killed, `down` succeeded, one node ran on, and every later `up` found its port in use.

**Cause.** A node's pid was recorded only after it had started.

**Fix.** The node waits for a byte that is sent after that, and ends if none comes.

**Test.** `a_node_that_up_could_not_record_does_not_run_where_down_would_miss_it`.

**Cost.** None.
