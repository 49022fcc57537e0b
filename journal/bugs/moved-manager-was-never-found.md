# Moving the managers one by one stopped the rack

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A manager that was moved as the manual says stayed `joining`. After the third move, no job ran.

**Cause.** Each process knew the managers' addresses only from rack.toml as it was at its start.

**Fix.** A manager's heartbeats carry its address. Each manager passes on, in its echoes, the addresses of those that it hears. A node's endpoint then dials both the listed address and the learnt one, and the handshake tells who has answered. That covers heartbeats, requests, Raft, the storage nodes' witnesses and jobs' relayed calls in one place. The view was no use here, since it needs a quorum, and the quorum may need the moved manager.

**Test.** `the_managers_can_be_moved_one_by_one`, whose script failed before.

**Cost.** About 100 bytes in each echo. A command that runs through the moves of all three managers still loses them.

**An independent test of the fix, by a model,** found that a fenced node forgets what it has learnt, since it starts afresh from its rack.toml. If that still has none of the managers' addresses, it never rejoins. The manual says to change every machine's file.
