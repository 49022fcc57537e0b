# Healthy leaders lost their seats on a busy host

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With no fault and 40 busy processes for each CPU, leaders kept handing over to replicas that were no better off.

**Cause.** A round trip includes the wait for a CPU, and each replica is the quickest now and then. [Judging a successor by its worst delay](../three-seconds.md#busy-is-not-sick) ended
the handovers. But replicas still waited over a second for a CPU, so followers stood for election, healthy storage nodes were suspected, and `run -- true` went unanswered for 20 s.

**Fix.** Managers and storage nodes run at niceness -10, and give their sessions the same, since many kernels share CPUs by session first. Under that load no leader was lost and no node
suspected in 50 s, and the slowest `run` took 5.5 s. Longer election timeouts would have broken the three seconds that a quiet rack promises.

**Tests.** `a_leader_keeps_its_seat_while_all_replicas_wait_for_cpus`, `nodes_get_a_busy_machines_cpus_before_other_work`.

**Cost.** On a shared machine, a busy storage node takes CPU time before jobs and memory nodes do. It needs root, and does not reach beyond a cgroup that has a CPU weight of its own.
