# A member that moved to another address never got the names again

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** A storage node was started at a new address while the others ran. It stayed `joining` and kept its seat, so one crash then stopped all files.

**Cause.** [Clients had learnt to follow a node](storage-addresses.md), but replicas kept to the `rack.toml` that they had read at their start.

**Fix.** If a member has given the managers another address, and is silent for 3 s at the one in use, a replica tries the other (`consensus/src/sockets.rs`).

**Test.** `a_member_that_moves_to_another_address_while_the_others_run_catches_up`.

**Cost.** A move takes 3 s to notice. Managers themselves cannot move while the rack runs, since every node finds them by its own `rack.toml`.

**Rejected.** Changing address after a failed call: Raft drops calls that are late, so those to a silent address would never fail.
Always going by the managers: that was tried, and sent the replicas' own traffic through the slow relays that tests put before a node for its clients. Two such tests failed.
