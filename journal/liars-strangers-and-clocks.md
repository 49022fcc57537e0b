# Liars, strangers and clocks

Three kinds of trouble had been reasoned about, and hardly tried on a rack. Each trial ran on one host with `5b9c237`, beside a paging job that checked all its memory.

**A job that lies to the pager, and so to memory nodes.** It took its agent's userfaultfd. With that it filled, moved, unprotected, unregistered and registered pages, and stole faults, also across forks.
It scribbled on the agent's arguments, results and staging area as well. In 29 such jobs, 7 of them while a memory node was killed and started again, no node crashed or was suspected,
the other job stayed right, and all memory was freed. Four of the liars were killed, and told which page they had lost.

**Bytes before authentication.** Every TCP port, the dashboard's among them, got damaged, fragmented, oversized and reset TLS or HTTP openings, and handshakes with no certificate or a foreign one: 34,000 connections in two runs.
Every UDP port of the memory nodes, and in the second run of a shim, got noise with plausible headers: 225,000 datagrams. No node answered a request, crashed or grew by over 17 MiB,
each logged at most a line a second, and the job's slowest round of paging and `fsync` took 0.4 s. We did not try to saturate a link or a CPU.

**Wall clocks.** One node at a time had its clock moved a year ahead, a year back, 230 years ahead, and to 1970, and then put right. It was the managers' leader, each compute and storage node, and a memory node.
Three of them were also restarted meanwhile. After each step, jobs on two nodes and a mount checked each other's files and modes. Only 1970 [broke anything](bugs/a-clock-that-says-1970.md). A job with a time limit lived through it all.
The kernel's own stamps cannot be moved that way, so they were not.

By reading, one rule still trusts the leader's clock. A submission that has been retried for over 5 s is refused if the rack may have forgotten it, which takes 20,000 later jobs. After the clock has been far ahead,
it is refused needlessly. If the clock leaps ahead between two tries, and all those jobs end between them too, it can run twice.
