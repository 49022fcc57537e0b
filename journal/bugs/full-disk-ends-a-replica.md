# A full disk ended a storage node or manager

**Found by.** The test suite.

**How it showed.** The audit filled the disk of the names group's leader, which exited. That happened only if its log used up the mebibyte that it keeps in hand during
those 14 s, so most audits passed. It could not start again either, since a start rewrites the log.

**Cause.** Raft stops for good at the first failed write, and `ENOSPC` was passed to it like any other error. So were a lack of descriptors or memory. Making
a node's folders and labels failed in the same way.

**Fix.** To Raft a full disk is now a slow one (`consensus/src/disk.rs`). The write waits, and each attempt writes all its bytes again before it syncs, so no failed sync is ever retried
alone. Meanwhile the replica hands over its lead, answers nothing but a census, and is named by `status`. A spare takes its seat if there is one. Its chunks still count, and can be read and deleted.
A start no longer waits for the log's rewrite before it serves chunks or answers a census. Folders and labels wait for room too.

A replica whose disk gives any other error still exits and says why, as the kernel may have dropped bytes that were not synced.

**Tests.** Those in `full_disks.rs`, which lengthen the log until it has met the full disk.

**Cost.** None in ordinary running. A node that cannot even make its folder says so only in its log, and is shown as down.
If a whole group restarts, and the newest log is only on a full disk, the group waits for room there.
