# Five expected failures of steps and the queue had thin margins

**Found by.** A review of the tests, by a model. None was seen to go wrong.

**How it showed.** A test that is expected to fail breaks CI if its bug does not show, and these showed theirs only if the host kept up.

**Cause.** They slept for 2 to 10 s where they needed a step to have started, a command to have stopped, or a job to have been placed. One also filled a rack whose room depended on the host's free disk.

**Fix.** They wait for those events, and that rack has no spill room.

**Tests.** `overlapping_steps_start_though_all_memory_is_reserved`, `steps_on_another_node_share_their_jobs_mem`, `a_hold_outlasts_the_continuation_of_a_stopped_srun`, `a_job_keeps_to_its_listed_nodes_when_one_is_added` and `an_exclusive_job_has_all_of_its_larger_node`.

**Cost.** None.
