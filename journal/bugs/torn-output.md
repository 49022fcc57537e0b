# Jobs that shared a pipe or an output file tore each other's lines

**Found by.** A tester of the clients, on a running rack.

**How it showed.** Each line was one `write`, and every job was `COMPLETED`.

1. Three `run`s wrote to one pipe, and 792 of 60,000 lines of 1,000 bytes were torn.
2. Three tasks of an array shared `-o`, and 120 of 6,000 lines of 10 KB were.
3. So were 82 of 4,000 from two processes of one batch job.

**Cause.** 1: `run` wrote up to 512 KiB at once, and a pipe keeps only 4 KiB whole. 2 and 3: a batch job's output is a pipe, which cuts a longer write when it is full. Pid 1 appended the parts separately.

**Fix.** 1: `run` and `srun` write at most 4 KiB at once, up to a line's end. 2: after a read of a pipe that may have been full, pid 1 keeps an unfinished line of up to 64 KiB for its rest, or for 5 s.
`run` does the same if its output is a file, where an independent check found the same tears. Neither holds anything back of output that has a zero byte, since binary records have newlines anywhere.

**Tests.** `jobs_that_share_a_pipe_tear_none_of_each_others_lines`, `jobs_that_share_an_output_file_tear_none_of_each_others_long_lines`,
`jobs_that_append_to_one_file_by_run_tear_none_of_each_others_long_lines`, `only_text_from_a_pipe_that_may_have_been_full_waits_for_its_lines_end`.

**Left open, and [fixed later](output-through-a-pipe.md).** In 3 the parts are mingled within the pipe, where nobody can tell them apart (`long_writes_of_a_batch_jobs_processes_to_its_output_are_not_mingled`). Slurm gives a job the file itself,
but then `echo > /dev/stderr` empties it, which loses more. A socket cannot be opened by that name, and a terminal changes what programs print.

**Cost.** Pid 1 keeps up to 128 KiB more for each file.
