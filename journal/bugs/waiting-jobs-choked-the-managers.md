# Waiting jobs choked the managers

**Found by.** A review of `ee1418c`, which queued 20,000 jobs for a drained node on a rack of 64.

**How it showed.** Every command took tens of milliseconds. Leaders kept changing, and a compute node's death was reported after 18 s. With 12,000 such jobs the rack did not restart.

**Cause.** A scheduling pass followed every command, on every replica and in every replay. A job that no node suited did not count towards the pass's limit, so each pass compared all of them with all nodes.

**Fix.** [The leader alone schedules](../deciding-on-the-leader.md), and parks such a job until what it waits for has changed. With the same 20,000 jobs the death is reported after 0.3 s.

**Its siblings.** 64 jobs for a node that was only busy kept all others from idle nodes. `status` looked at every job for each drained node, and so did the search for abandoned `run` commands, four times a second.
Listing jobs worked out the whole rack's room for each one that waited.

**Tests.** `a_hundred_thousand_jobs_that_cannot_start_delay_no_job_no_report_of_a_death_and_no_restart`, and one for each thing that jobs can wait for, such as `jobs_that_wait_for_a_busy_node_do_not_keep_others_from_idle_ones`.

**Cost.** A second copy of the state on the leader.
