# `MAP_LOCKED` locked nothing, and a move ended `SHM_LOCK`

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** The pages of a mapping of 2 MiB with `MAP_LOCKED` were evicted. After a move, a segment's mode lacked `SHM_LOCKED`.

**Cause.** We take `MAP_LOCKED` away, because the kernel would fill the mapping before the pager had it, and never locked it afterwards. A rebuild restored only a segment's permissions.

**Fix.** The agent locks the new mapping with `MLOCK_ONFAULT`, if the process's locks then fit its `ulimit -l`, and the job's fit half of the cache. A rebuild locks segments again.
At first each process could take half. An independent test of the fix, by a model, had 24 workers hold 147M of a cache of 32M.

**Tests.** `a_mapping_that_is_made_locked_stays_on_its_node`, `workers_locked_mappings_stay_within_their_jobs_cache`, `a_locked_segment_is_still_locked_after_a_move`.

**Cost.** Those pages stay on the compute node.

**Still open.** `mlockall`, and `MAP_LOCKED` beyond that bound, succeed and lock nothing. For a process that is larger than its cache there are only three answers. Locking breaks the cache's bound, by up to the whole job, which its node may not hold.
Failing breaks programs that run today, such as servers that exit if `mlockall` fails, and which the manual of 547c64a2 told that it succeeds. We keep the third, which costs only time. `a_process_that_has_locked_all_its_memory_keeps_it_on_its_node` is expected to fail.
