# Reads went back to a node that had been taken out as slow

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** In an audit on a crowded host, three jobs on three compute nodes stalled together for 4.8 s, a second after a throttled memory node had been taken out of service. The cause of that stall is not proven.
A job of our own did go on reading from such a node while repair lasted.

**Cause.** A former holder was asked as soon as the remaining one had missed two timeouts, which can be a few milliseconds. An answer that trickles in over TCP never times out.

**Fix.** While a holder is in service, a suspected node is asked only if that lacks the page, or has been silent nine times.

**A bug in the fix.** After [a cut between two shared machines](cut-of-a-shared-machine.md), a compute node can reach the suspected node and not the holder. Its job stalled for 4.3 s.
So a holder that some compute node is cut from does not count as in service here.

**Tests.** `a_suspected_node_is_asked_soon_if_a_compute_node_cannot_reach_the_holder`, `a_suspected_node_is_asked_only_if_the_holder_lacks_the_page_is_suspected_too_or_stays_silent`.

**Cost.** If the last holder fails too, reads wait until it is suspected, or for some seconds, before they try the former one.
