# A view overtook a job on the way to its shim

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** While views changed, about one job in a thousand ended as FAILED: "the process that served it crashed".
The node's log said nothing.

**Cause.** Two futures sent to a new shim: one its job, the other every new view. `select!` polls in any order, so a view could
go first. The shim took that for an error and exited, and both its error and its exit status were thrown away.

**Fix.** `Shim::admit` is the only way to make the link, and queues the job before anybody else can send. A shim logs why it
gives up, and the monitor logs the exit status of every shim that it did not end itself.

**Test.** `a_shim_gets_its_job_before_a_view_that_is_sent_first`, `jobs_start_while_views_change`, `a_nodes_log_says_how_a_shim_died`.

**Cost.** None.
