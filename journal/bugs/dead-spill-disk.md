# A memory node went on counting on a dead or hung disk

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With a spill disk that gave EIO, `status` said that all copies were present, and the loss of another node then killed a job.
A job that wrote was killed for lack of room, though it would have outlived that node's crash. With a frozen disk every job that wrote hung, and `status` showed nothing.

**Cause.** A failed read was only logged, and a page stopped counting only when the scrub reached it. The disk still counted as room. The review of a node's
room, which reports pressure and asks for dropped writes, ran on the thread that waits for the disk. A full node gave groups only to nodes under three quarters full.

**Fix.** Every call on the disk is timed, and a few spilled pages are read each second. An error, a run of corrupt pages or a call of over 5 s makes the node
report `Pressure::Failed`, and the map then treats it as a silent node: it leaves every group that has another holder, and keeps its pages until it is replaced.
The review also runs on a task that never touches the disk. Pages are checked when they come back from disk. A node that has shrunk may give groups to nearly full ones.

**Tests.** `memory_disks.rs`; `pages_that_went_bad_on_disk_are_wanted_and_not_brought_back`; `a_full_node_that_has_shrunk_is_relieved_by_nodes_that_are_nearly_full`.

**Cost.** One error takes the node's DRAM out of service too, until it is restarted. Writers can stall for 5.5 s before a hung disk is given up. Up to 64 pages are read from disk each second. The protocol has a new pressure.

**Rejected.** Having the node rejoin empty. Nodes that share a slow disk would then all drop their pages at once.
