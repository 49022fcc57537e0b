# No compute node could start after a wrong clock and new managers

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** The managers' clock was once a year ahead, and later their disks were emptied. No compute node could start for a year.

**Cause.** Incarnations are counted from the leader's clock, and the storage nodes refuse for ever any below the last that they saw.

**Fix.** A compute node that is refused a session asks the names group for its first allowed incarnation, and joins again as at least that.

**Test.** `a_compute_node_starts_though_storage_has_fenced_far_later_incarnations`.

**Cost.** One more request in the protocol.
