# The names group stayed half changed

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** If the leader crashed or lost its seat just after a `drain` or a replacement had begun, the group kept four voters
in two configurations. `drain` never returned, `status` never showed all copies, and restarts did not help.

**Cause.** Raft changes members in two entries, and openraft sends the second from the caller's future. With that future gone, nobody
did. The next leader's planner looked only for a spare to add, and found none.

**Fix.** Whoever leads and has applied a joint membership ends it (`consensus/src/follow.rs`). The planner also shrinks a group
of more than three (`storage/src/leader/members.rs`).

**Test.** `a_change_of_members_is_finished_though_its_caller_and_its_leader_are_gone`.

**Cost.** None.
