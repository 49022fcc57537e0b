# `mlockall` and `MAP_LOCKED` locked nothing, and a move ended `SHM_LOCK`

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** The pages of a mapping of 2 MiB with `MAP_LOCKED` were evicted. After a move, a segment's mode lacked `SHM_LOCKED`.

**Cause.** We take `MAP_LOCKED` away, because the kernel would fill the mapping before the pager had it, and never locked it afterwards. A rebuild restored only a segment's permissions.

**Fix.** The agent locks the new mapping with `MLOCK_ONFAULT`, if the process's locks then fit its `ulimit -l`, and the job's fit half of the cache. A rebuild locks segments again.
At first each process could take half. An independent test of the fix, by a model, had 24 workers hold 147M of a cache of 32M.

**Tests.** `a_mapping_that_is_made_locked_stays_on_its_node`, `workers_locked_mappings_stay_within_their_jobs_cache`, `a_locked_segment_is_still_locked_after_a_move`.

**Cost.** Those pages stay on the compute node.

## `mlockall`, and locks beyond the bound

These went on succeeding and locking nothing. For a process that is larger than its cache there are only three answers. Locking breaks the cache's bound, by up to the whole job. Succeeding is a wrong answer.
Failing had been rejected because some servers exit on it, but they meet the same refusal on any Linux with its default `ulimit -l` of 8M. So we now lock within the bound, and fail beyond it (`tracer/memory_locks.rs`).

| Part | How | Why not the kernel's own |
|---|---|---|
| `MCL_CURRENT` | The agent locks each of the program's ranges on fault, and the calling thread then reads them in | It would lock and fill the agent's 66 MiB, and count those |
| `MCL_FUTURE` | A flag of the paged space, which a checkpoint saves. `mmap`, `shmat`, `brk` and `mremap` heed it | It would lock the workspace that a checkpoint maps, which the limit would refuse |
| The main stack | It is locked down to the stack pointer, and by a quarter of the allowance that is left | We grow it to 8M at once, so no user's `mlockall` would ever fit |

The tests also showed that a refused `brk` came back with its argument cleared, which the C library took for success. A process that had no room for an agent was refused in the same way.

**Not chosen.** Lowering the job's `ulimit -l` to half its cache. That limit is for one process, root is exempt, and a job's cache changes as it runs. A rebuild under a smaller cache would also fail to lock again what was locked.

**What remains.** The filter does not trap a read-only private mapping of a file, so `MCL_FUTURE` misses it. The pager never evicts such pages, though the node's kernel may. Plain `mlock` still locks beyond the cache.

**Tests.** `memory_locks.rs`. `populating_and_locking_everything_stay_within_the_cache` expected success for 64M in a cache of 16M, and now expects the refusal.
