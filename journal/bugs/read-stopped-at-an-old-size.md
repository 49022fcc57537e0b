# A `read` stopped at an old size, though its node knew the new one

**Found by.** A script for another bug, which began to fail on a loaded machine. It rewrites a file on a login machine, and then has a job call `FS_IOC_SETFLAGS` on an old descriptor and read.

**How it showed.** The job read the file as empty, after the writer's `close` had returned. In 300 rounds, 286 reads stopped at the last round's size, 12 were empty, and 2 were right.

**Cause.** The kernel opens the file for that `ioctl`, so the node did know the new size. The `read` then asked for it, and we dropped the old pages before we answered. But a drop makes the kernel discard
every answer that is under way (`fuse_reverse_inval_inode` in `fs/fuse/inode.c`). The forced `setattr` that followed came too late for that `read`.
The old size was 0 if the node's poll had fallen between the truncation and the commit of the new bytes. We had suspected the round trip that [ends leases](cached-file-got-a-late-time.md) before a write, but that only lengthens this gap.

**Fix.** After the drop, a `getattr` of our own gives the kernel the size, as it already did for a file with a local writer.
Without the `ioctl`, the node did not know, and 6 of 300 reads found the file empty for 0.3 s. An open descriptor may lag by a second, but old bytes do less harm than none. So a `read` of a file that has been emptied now asks for its size.

**Tests.** `a_read_goes_as_far_as_the_size_that_its_node_has_heard_of` and `an_old_descriptor_finds_no_file_empty_that_has_been_written_anew_and_closed`. Both failed before.

**Cost.** Such a `read` waits for one or two of our threads to start. Each `read` of an emptied file takes a round trip, unless the file is leased.
