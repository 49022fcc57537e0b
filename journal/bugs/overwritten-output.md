# Batch output was overwritten, or went where it vanished

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Lines were missing from the output of jobs that were COMPLETED:

1. Array tasks that shared one `-o`, `-o log -e $PWD/log`, and a script that appended to its own log wrote over each other.
2. `srun -u -o FILE.%N` emptied the file at the start of each task.
3. `-o ../tmp/x`, or a link to `/tmp`, put the output in the job's private folder.
4. `srun` gave up copying 5 s after its tasks had ended, even if it was only waiting for a slow reader.

**Cause.** 1: `O_APPEND` was used only when the file was not to be emptied. 2: each task opened the file as if it were the first. 3: the refusal
went by the path's first components. 4: the timeout, which is for daemons that hold a pipe, dropped what had not been copied.

**Fix.** Output files are always opened for appending. A step empties each file once. The compute node refuses an output file by the file system
that it is on. After the timeout, a step still copies what its pipes hold.

**Tests.** `writers_that_share_an_output_file_overwrite_none_of_each_others_lines`, `a_task_that_starts_leaves_what_earlier_tasks_wrote`,
`an_output_file_that_would_end_with_its_job_is_refused_by_any_name`, `a_step_gives_a_slow_reader_all_its_output_and_does_not_wait_for_a_daemon`

**Cost.** Output takes the path of appends. We did not time it.
