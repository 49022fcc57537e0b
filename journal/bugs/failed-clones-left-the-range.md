# Failed clones gave a job another's pids, and scattered pids killed jobs with many threads

**Found by.** A review of what [same-pids](same-pids.md) and the known issues admitted, by a model.

**How it showed.** After 300 failed clones, a job's next child had a pid of its neighbour's. And with one pid in every thousand in use on its node, a job was killed at about its 700th thread.

**Cause.** The supervisor heard of a pid only from a successful `clone`. So it missed those that failed clones drew, and it had to keep a free pid in one range for every thread, in case all cloned at once.

**Fix.** Every `clone` and `vfork` stops at its entry, and is counted. A range now needs room only for the clones that are under way, and 64 more.

**What remains.** A job still needs a gap of 73 pids. It takes some 28,000 long-lived tasks on one node, evenly spread, to leave none.

**Tests.** `clones_that_fail_do_not_carry_a_job_into_anothers_pids`, `a_job_can_have_more_threads_than_its_node_has_free_pids_in_a_row`.

**Cost.** One more stop for each new thread and each `vfork`.
