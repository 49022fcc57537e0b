# Relayed calls to any address

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job asked its monitor for a node that did not exist, at a port of its own that answered no SYN. Each call held 21 descriptors, and other users' jobs failed.

**Cause.** The address of a node that was not in `rack.toml` was taken from the job, and a connection that is not answered is tried again side by side.

**Fix.** A connection has at most four tries at once. The monitor takes addresses only from its file and from the rack's view, so a job cannot
tie up its resolver's threads either. All users' calls together are few enough even if each holds five descriptors.

**Tests.** `a_job_cannot_have_its_monitor_call_an_address_of_its_choice`, `a_users_connections_to_the_rack_leave_the_monitor_its_descriptors`.

**Cost.** A node's jobs together may have half as many calls under way as before: an eighth of the monitor's limit on descriptors.
