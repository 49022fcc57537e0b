# A job was advised more cache than any node has

**Found by.** A day as a new user, by a model.

**How it showed.** A job that paged on a node with a cache of 200M was told to ask for more than that, and `sbatch` then said that this could never fit.

**Cause.** The advice came from the job's miss curve alone.

**Fix.** It is capped at the largest cache among the nodes that the job may use and that have its CPUs. The summary then gives the delay to expect with that cache, and the size that would do. JSON has the latter as `needed_cache`.

**Not taken.** Capping the advised `--mem` at the rack's too. A cache that is too small only slows a job, but a `--mem` that is too small kills it, so there the refusal is the better answer.

**Test.** `the_cache_that_a_job_is_advised_is_one_that_a_node_has`, which fails with 0.4.0.

**Cost.** `jobs`, `wait` and `submit --wait` ask a manager for the view once.
