# A suspended job left the node that it needed, or waited for its own ports

**Found by.** An independent test of moves and suspensions, by a model.

**How it showed.** A job that listened on its node's address was suspended, `drain` let the node go, and no other could rebuild the job. Another job took a suspended job's `flock` on a system file. A job with a connection to itself stayed suspended for over a minute after `resume`. A job began again if one of its ports was taken for one second of its resume from a checkpoint.

**Cause.** The trial runs on the job's own node, and leaves out addresses and locks. The killed original left its connections in `TIME_WAIT`. And without `SO_REUSEADDR`, the rebuild bound a client's port, which other connections on a busy machine often share. A standby checkpoint's three tries followed each other at once.

**Fix.** Such a job is suspended in place. The original's connections are reset when it is killed, and the end with a listener's port is the one that is bound. Each try from a standby checkpoint waits up to 21 s for the job's ports.

**Test.** `a_job_is_suspended_in_place_if_it_holds_something_of_its_nodes`, `a_suspended_job_does_not_wait_for_the_ports_of_its_own_connections` and `a_resume_waits_for_a_port_that_is_taken_for_some_seconds`. The node's address was checked only by the finder's script, which needs a network of namespaces.

**Cost.** Those jobs die with their node while they are suspended. A job whose port stays taken begins again a minute later than it did. Connections that the job itself had closed still keep a port without `SO_REUSEADDR` for their minute.
