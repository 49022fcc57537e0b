# Messages grew past their user's allowance

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job sent six attach messages of 30 MB, each with 15 million empty arguments, for a job that did not exist. Its monitor grew by over 2 GB.

**Cause.** The allowance counted a frame's bytes, and only until it was decoded. The decoded message was twelve times larger, and was kept for 15 s.

**Fix.** A user's message may have 8 MiB, and counts 25 times. An attach message counts until its job has taken it. Before a peer is known at all, a handshake may take
32 KiB, where only TLS's own limits held.

**Tests.** `attach_messages_for_no_job_grow_a_monitor_only_by_their_users_allowance`, `a_stranger_whose_handshake_goes_on_and_on_is_dropped_long_before_its_time_is_up`.

**Cost.** One user can have about 15 MiB of requests under way on a node, and waits beyond that.
