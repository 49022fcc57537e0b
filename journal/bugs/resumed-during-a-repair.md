# A job that resumed as a repair ended could lose pages

**Found by.** The simulator, with seed 180760810.

**How it showed.** A node reported a group as filled, the other holder died, and a resumed job's page had no contents.

**Cause.** After a link is reset, the tables are sent again, perhaps after the incoming node has reported the group as filled. That is safe for writes, since each is acknowledged only by a repeat that carries its pages. But `Restore` and `Inherit` carry none. The new stay's tables arrived as wanted pages, the change was acknowledged, and the earlier stay, which had the contents, was closed.

**Fix.** Arriving tables share the contents of the job's other stays on that node.

**Test.** `a_job_that_resumes_as_a_repair_ends_outlives_the_loss_of_the_other_holder` replays the seed. `a_filled_node_stays_filled_when_it_is_sent_the_tables_of_a_jobs_next_stay` has the rule alone.

**Cost.** One lookup for each wanted page of a job that has two stays during a repair.
