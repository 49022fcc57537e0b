# `up --node-spill` changed nothing on a running rack

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** `up` rewrote `rack.toml` and succeeded, while the memory nodes kept the old size until they were restarted.

**Cause.** It compared every other setting that it can change.

**Fix.** It refuses, and says to run `down` first, as for the others.

**Test.** `up_refuses_a_new_size_of_spill_for_memory_nodes_that_are_running`.

**Cost.** None.
