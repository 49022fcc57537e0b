# A dead disk's copies went on counting

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A spare's disk gave `EIO` for everything. A minute later it was still up with no problem shown, and one more new disk lost a job's `/tmp`.

**Cause.** Only writers shunned a failed disk. Nothing told the catalog, and nothing touched an idle disk.

**Fix.** Each node writes and syncs a probe every second (`store/health.rs`). If that or a chunk's write fails, or the probe takes 10 s, the node reports `Failed`. That voids its receipts,
starts repair and frees its seat in the names group, and `status` calls it sick and says why. It still serves what it can read. A stuck disk that answers again begins a new life.
A failed one needs a restart, as the kernel may have dropped unsynced bytes.

A leader of either group whose log is stuck for 5 s hands over. Its followers had gone on committing without it, while `status` counted its copy.

A node also begins a new life whenever the map does not honour its present one. That mends a `Started` of an earlier process that arrives late, which used to void its receipts for good
(`a_running_node_gives_good_receipts_again_after_a_late_report_of_an_earlier_start`).

**Tests.** `the_dead_disk_of_a_spare_is_named_and_its_copies_are_made_good`, `a_member_whose_disk_is_stuck_is_named_and_replaced`,
`a_leader_whose_disk_is_stuck_hands_over_and_is_then_seen_to_lag`.

**Cost.** One small sync a second on each storage node. A disk that is overloaded for 10 s has its copies repaired for nothing.
