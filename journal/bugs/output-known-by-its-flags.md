# A job's output was known by its flags, and found again by its path

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** In these ways:

| The job | Outcome |
|---|---|
| Resumed twice, or had appended to its `-o` file by name | The file ended with 1 2 3 3 4 |
| Shared its `-o` file | What it had printed since its checkpoint was there twice |
| Ran `srun -o results` | The step's line was there twice, though the user had read it |
| Had its folder renamed, and was moved | It completed although a quota had cut its output short |
| Had its folder renamed, or `%N` in its file's name | It could not use its checkpoint |
| Renamed its file, and was suspended | A new, empty file appeared |
| Shared its file with a busy neighbour | It began again, as if the file had been rewritten |

**Cause.** Any descriptor with `O_APPEND` and `O_ASYNC` counted as output, and no other did. Replayed bytes were counted twice. Pid 1 opened the file again by its first path, and a suspension's trial as for a new job.
The file's fingerprint was taken over bytes that were not yet committed.

**Fix.** Pid 1 tells the file client the inodes of the `-o` and `-e` files. Every append of the job's to those counts as printing, any other change to them voids its checkpoint, and all other files are guarded.
Printing to a file in which others' bytes lie among the job's voids too, since that output could not be repeated. After a move or a resume, pid 1 gets the files by their inodes.

**Test.** `an_output_file_ends_with_one_run_after_two_resumes_by_whatever_name_it_is_reached`, `a_job_keeps_its_output_file_wherever_its_pattern_would_lead_now`, and the shared case of
`a_resumed_jobs_output_files_end_with_one_whole_run_and_repeat_nobody_else`, which used to expect the repeated line. The busy neighbour is a race, and has no test. Its reproduction held six times of six.

**Cost.** Jobs that keep printing to one shared file seldom have a valid checkpoint. Recording which ranges are each job's would mend that, but appends get their places only when they are committed, in batches that mix a node's jobs.

**What a later test found.** With `--open-mode=truncate`, that void made the job begin again, which emptied the shared file. Such a job now keeps its checkpoint and has its tail cut:
`a_failure_empties_no_file_that_another_wrote_to_before_the_checkpoint`. A header that the job had written by `>` was also taken for no output at all.
