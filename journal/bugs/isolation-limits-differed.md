# Two attempts ran at once while a setting was rolled out

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** `silence_ms` was raised, and only the compute nodes had been restarted. One was frozen, and its job's next attempt ran beside the first for 9 s.

**Cause.** The node's limit for its jobs, and the manager's wait for that, each came from their own copy of `rack.toml`.

**Fix.** A node names its limit when it joins. The manager waits for that or its own, whichever is longer.

**Test.** `a_job_waits_for_its_last_attempt_as_long_as_that_nodes_own_settings_let_it_run`.

**Cost.** Protocol version 10, and format 7 for managers' disks.
