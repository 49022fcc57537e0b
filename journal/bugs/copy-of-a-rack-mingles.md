# A backup that was tried out at other addresses changed the original rack

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** A copy of a rack's folder was given new addresses, and started beside the original. Its mount showed the original's files, and `rm` there deleted them.

**Cause.** The copy's disks have the original's addresses, which [clients try as well](storage-addresses.md), and it has the same credentials and group ids.

**Fix.** A manager or storage node remembers its address. If it starts at another, it first calls the old one, and refuses to run if a node of its name answers there with the rack's credentials (`consensus/src/sockets.rs`).
Only those nodes have addresses on their disks.

**Test.** `a_copy_of_a_running_rack_starts_at_other_addresses_only_with_credentials_of_its_own`.

**Cost.** A small file. The first start after a move takes up to 3 s longer.

**Rejected.** Preferring the addresses in `rack.toml`. While the copy's nodes are starting those lead nowhere, which is just what a client sees whose file is outdated.

**Not covered.** An original that is down or out of reach at the copy's first start looks like a rack that has moved, which must be allowed. The copy forgets its addresses as its own nodes join.
[The operator is now asked](a-copy-passed-for-a-move.md).
