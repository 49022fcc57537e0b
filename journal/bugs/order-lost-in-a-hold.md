# The queue's order suffered while no job could start

**Found by.** Reading the new scheduler.

**How it showed.** While too few storage or memory nodes were up for new jobs, a suspended job did not resume if an urgent one waited. Each such spell also let a job that waited for cache be overtaken afresh,
and made whichever job was first senior.

**Cause.** The leader looks for such a hold only if a pass has decided something, since looking is slow. A waiting urgent job claimed the free CPUs, so the pass decided nothing.
And a pass noted overtakings and seniority even if it was then thrown away, which had been patched by erasing all counts.

**Fix.** A pass only returns what it would note, and that is adopted afterwards. The leader also looks for a hold when a job waits to resume, or would become senior.

**Test.** `a_suspended_job_resumes_while_no_new_job_may_start_though_an_urgent_one_waits`, `a_job_gains_no_seniority_while_no_job_may_start`, `spells_in_which_no_job_may_start_do_not_let_it_be_overtaken_for_ever`.
