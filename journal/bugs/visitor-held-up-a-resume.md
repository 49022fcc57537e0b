# A waiting visitor held up a resume for 10 s

**Found by.** CI, where `a_nested_step_outlasts_its_jobs_suspension` took up to 103 s of the 120 s that a silent command gets.

**How it showed.** If `srun --jobid` reached a job just as it was suspended in place or frozen, the job stayed paused for up to 10 s after its resume, and that `srun` failed. A step on a second node takes its number in this way.

**Cause.** The visit held the lock on the job's `Presence` while it waited for the job to go on. A resume takes the same lock first.

**Fix.** The visit waits without the lock, and keeps it only once the job is not paused.

**Test.** `a_visitor_that_waits_for_a_frozen_job_does_not_keep_it_frozen`, which failed before. The test above now takes about 20 s.

**Cost.** A waiting visitor notices a resume up to 50 ms late.
