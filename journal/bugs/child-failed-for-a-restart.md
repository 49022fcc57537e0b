# A child was failed while a node was being restarted

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** One of four memory nodes was down for a second. A nested `run` that fitted the rack failed: "it cannot fit beside the jobs that are waiting for it".

**Cause.** The search for deadlocks waited for suspected nodes, but one that has crashed is fenced at once.

**Fix.** It counts the memory and compute nodes that are down, as admission does, unless they were drained.

**Test.** `a_child_waits_for_a_node_that_is_down_and_would_make_room`.

**Cost.** A child that needs a node which is gone for good waits, and `jobs` says for what. Drain a node before you retire it.
