# The dashboard missed a requeued task

**Found by.** An independent test of the dashboard, by a model.

**How it showed.** Failed tasks of an array were requeued, and completed within a second. The page went on calling them failed.

**Cause.** The dashboard took a job that had ended for settled, which stopped being true when `scontrol requeue` learnt to take ended tasks.

**Fix.** It reads the ended tasks of running arrays again every 3 s, and once more when an array ends.

**Test.** `the_dashboard_shows_how_a_requeued_task_ended`, whose script failed before.

**Cost.** While an array runs, the managers list up to 20,000 ended jobs for each dashboard every 3 s (not timed).
