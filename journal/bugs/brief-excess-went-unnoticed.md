# A job could use half as much again as its `--mem` for a moment

**Found by.** A check of the last fixes to charging, by a model.

**How it showed.** A program that filled 200M and freed it ended well with `--mem 128M`, in 8 runs of 8.

**Cause.** A page that was never stored may hold only zeros, so it counts against a job only once an eviction has looked at it. Nothing waited for those evictions, and a job could be a whole cache ahead of them.

**Fix.** Once a job seems over its `--mem` by a sixteenth, and by 8M, its faults wait for as long as evictions make progress.

**Test.** `a_job_that_is_far_over_its_reservation_for_a_moment_is_killed`.

**Cost.** A job that reads far more zeros or mapped files than its `--mem` goes at the speed of eviction. That was not measured.
