# A late copy of `scontrol release` started a job that had been held since

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** A login machine's link to a follower dropped for 2 s during a release. A later hold was confirmed. TCP then delivered the release, and the job ran.

**Cause.** A client sends a request to several replicas. Only submissions had a token.

**Fix.** Every request that changes something first fetches a ticket. The log keeps the answers to the last 16,384 tickets, refusals too, and a copy gets the same answer. A ticket that is older than those is refused. Tickets known only to one leader would have needed no stored type, but a retry after an election could then undo another user's later command.

**Test.** `a_late_copy_of_a_release_does_not_undo_a_later_hold`. It cannot run on the old code.

**Cost.** One more round trip for each such command, and no more commits.
