# Files were saved on the disk below a login mount

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A mount that the rack had given up mounted itself again. A program that retried its save meanwhile wrote to the local disk,
with `fsync` returning 0, and the new mount hid the file. `up` had the same gap after the mount's process had died. And a bind of the mount, as for `/home`,
gave `ENOTCONN` for good.

**Cause.** The dead mount was detached before the new one was made, and nothing knew of its binds.

**Fix.** The new mount is made elsewhere, and attached beneath the dead one (`MOVE_MOUNT_BENEATH`, Linux 6.5), which is then detached. Each bind of the dead mount
is replaced in the same way, and keeps its restrictions (`fuse/src/replace.rs`).

Keeping the FUSE connection would have done for a lost session, but not for a killed process, and would have carried inodes and pages from one session into the next.

**Tests.** `the_disk_below_a_mount_never_shows_while_it_comes_back`, `binds_of_a_mount_come_back_with_it_and_keep_their_restrictions`

**Cost.** None. A mount that is stopped on purpose still uncovers the disk, as any `umount` does.
