# Files took the room that admitted jobs counted on

**Found by.** An independent test of the memory nodes, by a model.

**How it showed.** On a rack from `up`, one job wrote a file until it got `ENOSPC`. Another, admitted earlier and within its `--mem`, was then killed for lack of room.

**Cause.** Memory nodes and storage nodes on one file system both counted on its free space.

**Fix.** A memory node notes in its folder how much it has yet to take, and storage nodes on that file system leave that free. Allocating the spill file would also have kept other programs out, but would take half of a workstation's disk for as long as a rack is up.

**Test.** `files_leave_memory_nodes_on_their_file_system_the_room_that_admitted_jobs_count_on`, which failed without the fix.

**Cost.** Where the two share a file system, files have up to half less room by default. A `spill` is protected up to three quarters of the space that was free at the start.

**The first fix left files no room** when six memory nodes in networks of their own each claimed a share of one disk, as another bug's script showed. A storage node now honours claims only up to three quarters of the room.
