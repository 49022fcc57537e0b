# A node's death hid a kill for want of memory

**Found by.** An independent test.

**How it showed.** A step's pipeline on a job's second node lost its first stage for want of memory. That node died later, between steps. The job was `COMPLETED` with a truncated result.

**Cause.** The count of kills was only in the sandbox's report, which reached the managers when the sandbox ended.

**Fix.** A step in a sandbox that has had a kill ends only once the managers have that report. They use it if the node fails. The count comes from the shim too, since pid 1's notice can arrive after the step's end.

**Test.** `a_kill_on_another_node_counts_though_that_node_fails_afterwards`.

**Cost.** One commit for each sandbox that has had a kill. That one step waits while the managers have no quorum.

**Not taken.** Reporting each kill in the background, which leaves a moment in which the step has ended and only its node knows.
