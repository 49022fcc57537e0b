# A killed login mount waited for its own unmount

**Found by.** A full run of the tests, which left a dead mount with one thread in state `D` and a loop device in use. Audits end by killing every process in their namespaces.

**How it showed.** A mount ran in a mount namespace of its own, as in a container, and was killed together with its watchdog. In 8 of 8 tries on Linux 7.3, its last thread stayed in `fuse_conn_destroy` until the connection was aborted by hand.
Starting another mount did not free it, since `/proc` no longer showed its descriptors.

**Cause.** The last process to leave a namespace unmounts what is in it. For a `fuseblk` mount, which a login machine has [in order to hear of `sync`](sync-saves-nothing.md), the kernel then sends `FUSE_DESTROY` and waits, unkillably.
Closing `/dev/fuse` would have ended that wait. But an exiting thread puts both jobs off, and then does the later one first (`do_exit`, `task_work_run`).
So this is not [the wait that lingers on older kernels](client-killed-with-its-watchdog.md).

**Fix.** The mount keeps its namespace's file open beside `/dev/fuse`. So the namespace ends only as those descriptors are closed, and the unmount is put off until after all of them.

**Test.** `a_mount_that_is_killed_with_all_else_in_its_namespace_dies_completely`.

**Cost.** One descriptor.
