# Steps could not reach a node that had moved

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** A compute node was restarted at a new address. Every `sbatch -N 2` from another node lost its tasks there, and `status` showed nothing.

**Cause.** For a job's calls, its monitor preferred the `rack.toml` that it had read at its start to the view.

**Fix.** The view comes first.

**Test.** `a_step_reaches_a_node_that_has_moved_to_another_address`.

**Cost.** None.
