# A drain took the room that was kept for a failure

**Found by.** An independent test of memory nodes, by a model.

**How it showed.** A memory node was drained under a large job, and `status` showed no problem. One crash then killed the job.

**Cause.** The drain asked only that two copies fit.

**Fix.** It uses admission's rule. `status` says when the jobs would not outlive another loss.

**Test.** `a_memory_node_is_drained_only_if_the_jobs_still_fit_after_a_loss`.

**Cost.** A nearly full rack refuses a drain that it used to allow.
