# One panic would have stopped every replica for good

**Found by.** A review of the code, by a model. No request is known that causes such a panic.

**How it showed.** Only in a test's state machine. A command that panicked was already committed, so all three replicas stopped, and would again at each start.

**Cause.** The metadata service first applied a command after it was committed. The managers' leader already worked on a draft, so its log was safe. But the panic ended its process, and the client then repeated the request to the next leader.

**Fix.** The storage leader applies each command to a draft, in the log's order, before it logs it (`consensus/src/draft.rs`). If that panics, it drops the draft and refuses the command. A program gets `EINVAL`.
The rack's own requests, such as fences, are repeated instead. A panic in a linearizable read of either group, or in the managers' draft, fails only that request too.

This needs unwinding. So the binary is no longer built with `panic = "abort"`, and a hook aborts at every other panic (`sys/src/panics.rs`).

| Option | Why not |
|---|---|
| Catch the panic in each replica, and go on | The state would be half changed, and a corrected build would apply the same entry differently |
| Copy the applied state for each command | It lacks the commands under way, and its sessions and locks take too long to copy |
| Use a draft, but still abort | Each repeat of the request would stop the next leader |

**Test.** `a_command_that_panics_only_after_another_under_way_is_refused_and_stops_no_replica`, which was not seen to fail without the draft. Also `a_read_that_panics_fails_alone`,
`a_request_that_panics_the_leader_is_refused_and_those_beside_it_may_try_again` and `a_panic_in_any_thread_aborts_the_process_unless_it_is_contained`.

**Cost.** The storage leader applies each command twice, and holds a second copy of whatever has changed since its last snapshot. After each snapshot, new commands wait once for those under way. The binary is larger.

**Not covered.** A bug in writing or reading a snapshot, or in a leader's background work, still stops the process that meets it.
