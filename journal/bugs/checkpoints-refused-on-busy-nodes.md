# Checkpoints were refused on busy nodes, or voided by a new file

**Found by.** CI, and an independent test of checkpoints by a model.

**How it showed.** In three ways:

1. On busy CPUs, `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes` failed with "its processes did not hold still to be paged".
2. Beside 1,500 threads that each slept for up to 0.2 s, three checkpoints of four were refused for "a sleep whose end could not be found".
3. A job that had made 1,100 files in a folder began again, because somebody had made one more there.

**Cause.** One for each:

1. The flush before the pause waited for a scan that found no unpaged process. A job that keeps starting programs always has one.
2. A thread's timer was accepted only while no other had been seen twice. The kernel's list skips timers as it changes, so a probe found up to 19 such rivals at a time, nearly all seen just twice.
3. Beyond 1,024 names, a checkpoint watched the folder's version.

**Fix.** One for each:

1. That flush waits only for the processes that existed when it began. The rest are paged in the pause.
2. The timer must have been seen over twice as often as any other. Telling timers apart by their addresses failed, since the kernel places each call's stack at random.
3. Only removing or replacing a name in such a folder voids the checkpoint.

**Test.** `a_job_that_never_stops_starting_programs_gets_its_checkpoints`, `the_threads_timer_is_found_although_some_other_is_missed_between_any_two_naps`, `in_a_folder_with_very_many_of_a_jobs_names_only_a_removal_voids_its_checkpoint`.
The last two were not run without their fixes, but racks showed both bugs. `checkpoints_leave_nothing_behind_in_a_shim_or_its_job` no longer has the machine to itself.

**Cost.** None that we know of.
