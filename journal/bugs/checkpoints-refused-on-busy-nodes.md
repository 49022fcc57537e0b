# Checkpoints were refused on busy nodes, or voided by a new file

**Found by.** CI, and an independent test of checkpoints by a model.

**How it showed.** In two ways:

1. Beside 1,500 threads that each slept for up to 0.2 s, three checkpoints of four were refused for "a sleep whose end could not be found".
2. A job that had made 1,100 files in a folder began again, because somebody had made one more there.

**Cause.** One for each:

1. A thread's timer was accepted only while no other had been seen twice. The kernel's list skips timers as it changes, so a probe found up to 19 such rivals at a time, nearly all seen just twice.
2. Beyond 1,024 names, a checkpoint watched the folder's version.

**Fix.** One for each:

1. The timer must have been seen over twice as often as any other. Telling timers apart by their addresses failed, since the kernel places each call's stack at random.
2. Only removing or replacing a name in such a folder voids the checkpoint.

**Test.** `the_threads_timer_is_found_although_some_other_is_missed_between_any_two_naps`, `in_a_folder_with_very_many_of_a_jobs_names_only_a_removal_voids_its_checkpoint`.
Neither was run without its fix, but racks showed both bugs. Beside those 1,500 threads, eight checkpoints of eight now succeed. `checkpoints_leave_nothing_behind_in_a_shim_or_its_job` no longer has the machine to itself.

**Cost.** None that we know of.

## A refusal that remains

On a crowded host, `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes` has failed with "its processes did not hold still to be paged".
We first blamed the wait for a scan that finds no unpaged process, since the test's job keeps starting programs. But no job that we tried could keep that wait from ending, so we took that change out again. [That was a mistake](checkpoint-waited-for-new-processes.md).

A lack of CPU time has the same effect. On a CPU that was shared with twelve busy loops, the 200 processes were paged steadily, at about ten a second, against a limit of 30 s. The whole checkpoint then passed its limit of 60 s, and was refused.
On a CPU of its own it takes under 3 s. The test and the limits are unchanged.

Limits that begin again at each sign of progress would not be enough. The job would next be frozen for its description and its flush, which are as slow, and a checkpoint must not hold a job for minutes. A refusal leaves it unharmed, and it is tried again.
`a_job_of_many_processes_gets_a_checkpoint_however_slowly_its_shim_runs` is expected to fail. It gives the shim short turns, and usually meets another of the limits first: the 2 s in which all threads must pause.
