# Two old disks undid confirmed changes, and nothing said so

**How it was known.** A test that was expected to fail, left by [the last fix](two-old-disks-lose-changes-unnoticed.md).

**How it showed.** One storage node was behind, and the other two got old disks while the rack was down. The rack came up with older files. With all three disks empty, as when they are not mounted, it came up with none.

**Cause.** The only witnesses were clients, which forget when they stop.

**Fix.** Each manager asks the storage leader for its last command every 2 s, and saves it if it has moved. `down` stops the writers, and has them save it once more.
A storage census without a leader asks most managers. If the newest log is short of any position, or is another group's, nobody starts Raft until `recover --accept-loss`, which begins an era (`consensus/src/census.rs`).

| Option | Why not |
|---|---|
| Let the elected leader refuse requests | This was the first plan. But the election writes an entry of a later term on the third disk. That log would then beat the newest disks when the operator put them back, and erase just what was to be saved |
| Keep the position in the managers' log | Files would need the managers' quorum, and after a restart all three. Each group also records the other's position, so each record would move the other log, for ever |
| Save the position before each answer | That is a third sync on another machine for every `fsync`, and that disk could be old too |
| Begin an era unasked, as for a client's mark | It throws away what the operator may still have on a shelf |

A position can be newer than an answer that came before it, so a census that seems behind asks everybody again before it says so.

**Tests.** `what_two_old_disks_lost_while_the_whole_rack_was_down_is_reported`, `old_disks_that_follow_a_crash_serve_nothing_and_spoil_nothing_for_the_newest`, `storage_nodes_that_all_have_empty_disks_begin_no_empty_file_system_unasked`,
and three in `consensus/src/census/tests.rs`. Three older tests lose changes on purpose. One now accepts the loss. The others see to it that no manager is a witness, since they test the defences that come after.

**Cost.** Nothing on the path of a write. Each manager makes one request every 2 s, and one small synced write if the log has moved. Storage nodes that have all restarted need two managers' processes.

**What cannot be known** is in [the operator's guide](../../docs/operating.md#old-disks).
