# A job was killed for memory that it had just freed

**Found by.** CI, and an independent test of the pager, by a model.

**How it showed.** A job with `--mem 128M` removed a segment of 110M and filled as much private memory. Beside 24 busy loops on four CPUs it was killed in 3 runs of 5. A Python of 60M with `--mem 100M` was killed now and then as it started a thread.

**Cause.** Three charges outlived their memory. The kernel tells FUSE of a shared file's end after the call that ended it has returned. A light process stayed charged until the scan after its exit. And while a process became paged, both the supervisor and the pager charged for it.

**Fix.** The supervisor ends its charge at an exit or `execve`, and before an adoption. A job that would fit without its shared objects is *in doubt* (`cache/src/reclaim/overdraft.rs`): its faults wait until it fits, or until the mount's threads have been found asleep 30 times, or for 20 s. Private memory that it frees meanwhile does not excuse it.

**Test.** `a_removed_segment_is_charged_no_longer` then passed 5 of 5 under that load. `memory_that_has_just_been_freed_or_paged_is_not_charged_twice` has the other cases, which are races: it failed in one run of two without the fix. `only_the_end_of_shared_objects_excuses_a_job_that_was_too_large` has the rule.

**Cost.** A job that really outgrows `--mem`, and has shared memory, is killed about 0.1 s later.

**Not chosen.** A fixed time of grace would let a job be far over its `--mem` for that long, and would still be too short on a starved node.
