# A starting node ended somebody else's mount

**How it showed.** On a host with many racks, both compute nodes of one rack failed to start in the same millisecond: "Transport endpoint is not connected".

**Cause.** Found by reading, since the logs do not say who aborted the connections. A node that starts aborts the FUSE connections of killed servers, whose numbers it takes from `/proc/PID/fdinfo`.
A dying server can keep its descriptors for a while after its mounts have gone, and `fdinfo` goes on showing their numbers. The kernel gives the lowest free number to the next mount, so they soon name other servers' connections.

**Fix.** After opening the `abort` file, the node polls a copy of the descriptor. If that is still connected, the number was its own.

**Test.** `a_descriptor_that_has_outlived_its_mount_names_no_connection` shows the stale number on the kernel.
