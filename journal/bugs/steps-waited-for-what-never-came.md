# Steps and jobs waited for what would never come

**Found by** independent tests of the operator's tools and of the clients, by models.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| A step waited for ever after its job's second node had come back smaller | The managers queued a sandbox that could never fit | They refuse it, and a node whose sandbox is refused counts as down. The job ends as `NODE_FAIL` | `a_step_does_not_wait_for_ever_for_a_node_that_has_come_back_too_small` |
| After a job with 128 steps lost its first node, its user's next jobs on the second failed | The steps' dead links counted as ended jobs whose output was unread | Only jobs count. Steps' links have a bound of their own | `only_ended_jobs_and_not_their_steps_links_keep_a_users_next_job_waiting` |
| A nested step of a once revoked user waited for the managers | Her job's own sandbox was taken for another job | A node asks nobody about the parts of a job that it knows | `a_nested_step_of_a_once_revoked_user_needs_no_manager` |

**Cost.** None.

**Not fixed.** A sandbox ends when its user kills its `job-idle`. Under another uid, that process would run an image's libraries with rights that are not its user's.
A step's end also judges the lost writes of other steps in its sandbox. Without that check, a step could succeed though its own writes were lost, as the file client does not know whose they were.
