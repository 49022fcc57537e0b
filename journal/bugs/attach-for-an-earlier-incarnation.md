# A `run` just after the rack's start was cancelled

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** In about one start of twenty, the first `run` ended with "its `run` command went away", though it had not.

**Cause.** The job was first given to the compute node's last incarnation. `run` dialled that address, and its `Attach` waited in the new incarnation. When the manager moved the
job there, under the same attempt, `run` dropped that link to make another, and the node handed the job the dropped one.

**Fix.** An `Attach` names the incarnation that it is meant for, and no other takes it.

**Test.** `a_job_is_not_given_a_link_that_was_made_for_its_nodes_earlier_incarnation`.

**Cost.** One more field in the message.
