# After a move, a job's peak counted a shared table once for each worker

**Found by.** A review of what the known issues admitted, by a model.

**How it showed.** Eight forked workers that read one table of 32M were moved. The job's report then advised `--mem 384M`.

**Cause.** Between recounts, the peak of a job with several processes follows its cached pages. Each worker fetches its own copy of a stored page, so those can be far more than the job has.

**Fix.** The peak never exceeds the job's total, which counts such a page once.

**Test.** `forked_workers_that_each_fetch_a_table_count_it_once_in_their_jobs_peak`.

**Cost.** None.

**Still open.** The peak includes the untouched parts of huge pages, as on Linux with transparent huge pages. The processor keeps one accessed and one dirty bit for a whole huge page, so only reading all of a job's
new memory could tell, or else one fault for every 4 KiB. `a_jobs_peak_counts_only_the_pages_that_it_has_touched` is expected to fail.
