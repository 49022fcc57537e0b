# A job that was reported dead ran on beside its next attempt

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A node was cut from the rack but not from the outside. Its job was requeued, and both attempts acted on the outside for as long as the cut lasted.

**Cause.** A node killed its jobs only when it was told of its fence.

**Fix.** A job runs only for 7 s after its node last heard from most managers or from the names group. Either is enough, so jobs outlive the loss of one
group. The shim keeps the same deadline, for a monitor that is frozen. A requeue, and any job that depends on the dead one, waits until the node has joined again, or for 8.5 s after its fence holds.

**Test.** `no_task_of_a_frozen_nodes_job_runs_beside_its_next_attempt`, `a_node_kills_its_jobs_only_if_it_hears_neither_the_managers_nor_the_names_group`.

**Cost.** A requeue comes up to 8.5 s later. An outage of the whole network, or of both groups, that lasts over 7 s now kills running jobs.

**Why it stays.** A node that hears only a minority cannot tell a majority that is down from one that has fenced it. So its jobs must stop, or else the managers can never know that they have.
Sparing jobs that have no requeue is not safe either: their dependents and their users take the report of their death as leave to start again. Holding them in the tracer would keep their connections, and so their locks in the world outside.

**Not taken.** A refused connection does not shorten the wait, since a firewall can refuse for a node that lives. Stopping the jobs with `SIGSTOP` would
spare them in an outage, but programs can see that. A process that was itself paused gets 3 s to hear, or a stalled host would lose all its jobs.
