# `sk-bench storms` counted only TCP, and no shims

**How it showed.** Its figure for the busiest memory node left out most reads, and its size of a compute node left out the jobs' pagers.

**Cause.** It asked the kernel for the bytes of each node's TCP sockets, and read the size of the monitor's process. Reads have since moved to UDP, and pagers into shims.

**Fix.** It takes each memory node's own counts of pages read and written, and adds up a compute node's processes as other benchmarks do. That is slower, so another thread does it ten times a second.
The counts come with heartbeats, so a phase's figure has a little of the one before.

**Test.** `a_memory_nodes_share_counts_reads_and_writes_and_leaves_out_the_dead`. The sizes have none.
