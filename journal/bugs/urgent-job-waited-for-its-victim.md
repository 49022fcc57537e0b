# An urgent job waited for ever for the job that had made way

**Found by.** An independent test of the queue, by a model.

**How it showed.** A job of 8 s held a lock folder, and was suspended for an urgent job that wanted it. After 45 s neither had moved.

**Cause.** A job that had made way got no turn until the urgent one ended, and the rack cannot see every kind of lock.

**Fix.** Compute nodes report the jobs that have used under 2 s of CPU time in 20 s. The leader lends an idle urgent job's CPUs to suspended jobs, and suspends them again when it is back at work. Nothing new is stored: a node whose working jobs hold more CPUs than it has is the whole record of a loan.

**Test.** `an_urgent_job_gets_the_lock_file_of_the_job_that_made_way`, whose script failed before, and `a_job_that_has_made_way_runs_for_as_long_as_the_urgent_job_is_idle`.

**Cost.** An urgent job that wakes shares its CPUs until it has used 2 s of them. Cache is not lent, and a job that polls without pause is not idle, so those cases remain.

**An independent test of the fix, by a model,** found that a further urgent job never started, since suspending a borrower seemed to free the CPUs that it had borrowed (`an_urgent_job_starts_beside_idle_ones_that_have_lent_their_cpus`).

**A job that polls without pause cannot be told from one that works.** A program that computes, and looks for a file after each step, makes the same calls and uses the same CPU time. To give suspended jobs turns beside every urgent job would take from those the CPUs that they were promised.
