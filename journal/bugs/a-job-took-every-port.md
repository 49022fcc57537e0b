# A job took every port

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job bound all of its machine's ephemeral ports. The monitor's probes failed, the manager took the node for cut off, and every job on it was killed.

**Cause.** Jobs share the monitor's network, and the lack of a local port counted as a silent peer.

**Fix.** The rack's links then start from ports that only root may bind (`transport/src/socket.rs`), and a job that holds over half of the ports is killed.

**Tests.** `a_job_reaches_memory_nodes_when_every_port_is_taken`, `a_job_may_have_only_half_of_the_ports`.

**Cost.** Two jobs together can still leave no port for other jobs' own sockets.
