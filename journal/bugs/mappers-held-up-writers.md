# Lost and slow mappers held up a file's writers

**How it showed.** If a compute node lost power while it had a file mapped, or was appending to it, others' `fsync`, truncation or append waited about 4 s. If it was delayed by 500 ms, they waited 3 to 5 s.

**Found by** the audit, on a running rack.

**Cause.** The leader [ended a lost node's session early](wait-for-a-lost-holder.md) only if it kept somebody waiting for a lease, and these wait for the file client's own locks.
A slow mapper asked for the version and then gave up its lock, strictly in turns, so a commit could wait for three round trips.

**Fix.** Those locks count as leases do, with the same proof of the outage (`leader/holdups.rs`). A mapper goes on from the version in its last unlock's answer, so a commit waits for two round trips at most (`mappings.rs`).

**Tests.** `a_mapper_whose_machine_is_out_of_reach_is_not_waited_for_until_its_fence`, `an_appender_whose_machine_is_out_of_reach_is_not_waited_for_until_its_fence`.
The slow mapper is left to the audit's `delay:compute:lasting`, since only a timing shows it.

**Cost.** A node that keeps a writer waiting is pinged meanwhile. It loses its jobs after an outage of 2.6 s, a second before its fence would take them.

**Still open.** A node whose machine answers pings is waited for until its fence, and a login machine for the grace time (`a_silent_login_machine_holds_up_no_writer_of_its_open_file_for_three_seconds`).
Ending that one's session sooner would lose its unsaved writes in every short outage. Going on without it would let its programs load old bytes, and lose the stores that put them back.
