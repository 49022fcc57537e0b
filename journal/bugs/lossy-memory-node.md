# A lossy memory node stayed in service

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With one packet in twenty lost at one memory node, a job's rounds of 0.2 s took up to 14 s, for as long as the fault lasted.

**Cause.** Each loss at the tail of a write stalls TCP for 0.2 s. That was just too short for a link's ping to count as late, and a probe, which moves a few large pieces, mostly passed.

**Fix.** A link whose ping was delayed while TCP sent something again asks for a probe. A probe of a memory node ends with up to 200 round trips of one byte, and fails at the third retransmission.
It counts those and not time, so a busy host does not fail it. The node is then sick, as a slow one is.

**Test.** `a_memory_node_that_loses_one_packet_in_twenty_is_taken_out_of_service`.

**Cost.** A probe of a memory node takes up to 0.1 s longer on a sound link. A node that loses one packet in a hundred may be taken out too. Jobs are slow for some seconds before that.

**Rejected.** A lower minimum for TCP's timeout, which a socket can set only from Linux 6.15.
