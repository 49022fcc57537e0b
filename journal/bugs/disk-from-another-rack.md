# A disk from another rack overruled the good ones

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A storage node or manager was started on its disk from an earlier installation. Its later term won the election. All files were swept
away, or the queue was replaced and the other rack's jobs ran.

**Cause.** Neither a log nor a disk said which rack it was from.

**Fix.** The first node alone founds a group, and gives it a new id, which logs, snapshots and every Raft message carry. The id owes nothing to `rack.toml` or the
credentials, which two racks may share and one rack may change. The census takes the id of a confirmed leader, or of most disks, and a node with another stops and says why.
With a tie the group waits and names both sides.

As a second defence, a storage node's chunks have a label with that id and the node's last *life* (`upkeep/label.rs`). Another group refuses the disk. A group that gives
a life again has forgotten history: the node then keeps all chunks that the group does not know, and `status` says so.

**Tests.** `a_disk_from_a_rack_with_the_same_file_and_credentials_is_refused`, `a_disk_from_another_group_is_refused_with_or_without_a_leader`,
`chunks_are_kept_if_the_names_group_has_forgotten_their_disks_history`.

**Cost.** New formats of log, snapshot and messages. Emptying all members' disks no longer resets the files unless the spares' are emptied too.

**Not covered.** [Most of a group's disks](foreign-disks-outvote.md) from one other rack came later. A copy of a whole rack has the same id.
