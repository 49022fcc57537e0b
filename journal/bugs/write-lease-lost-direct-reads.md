# Under a write lease, an unlock lost a direct read into a mapping

**Found by.** A review of the manual's limits, by a model.

**How it showed.** A program on a login machine held a write lease (`F_SETLEASE`) on a mapped file, and read into the mapping with `O_DIRECT`. Beside another thread's unlocks, a read succeeded and left the old bytes.

**Cause.** The mount [spares pinned pages](direct-read-into-a-mapping.md) by calls on a descriptor of its own. A write lease keeps it from opening one, so it dropped the pages instead.

**Fix.** It finds the lease's taker in `/proc/locks`, and borrows that process's descriptor with `pidfd_getfd` (`write_leases.rs`).

**Left.** If the taker has closed the file, and only a mapping or another process keeps the lease, the pages are still dropped.

| Considered | Why not |
|---|---|
| Refuse write leases | FUSE is not asked about them. The kernel refuses one only while somebody else has the file open, so the mount would have to hold a second descriptor for every file that is open for reading and writing |
| Wait until the lease is broken | That takes 45 s if its holder is the thread that waits for our answer |

**Test.** `a_direct_read_into_a_mapping_on_a_login_machine_is_kept_under_a_write_lease`, which failed before. The tests of a mount that is killed while it drops pages now have a child take their lease, and exit.

**Cost.** Under a write lease, each use of the file by the mount reads the taker's `fdinfo`. It reads `/proc/locks`, which [is slow on a crowded machine](store-left-the-mtime.md), only if the last lease's taker does not have this file open.
With ten copies of each running at once, the test under a write lease took 27 s with that shortcut, and 45 s without.
