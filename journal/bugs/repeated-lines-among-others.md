# A resume repeated lines in a shared output file

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job with `--open-mode=truncate` printed 1, 2 and 3, and another added `a` before its checkpoint and `b` after it. After a resume the file had `1 a 2 b 2 3`.

**Cause.** The job's earlier output could not be copied, because of `a`, and its later output could not be cut, because of `b`. It resumed all the same, since beginning again would have emptied the file.

**Fix.** Before its first line to such a file, the job's node tells the metadata service that a resume needs the cut. If the cut then fails, the job begins again, and the manager tells its next node to append. The file ends as `1 a 2 b 1 2 3`. A job that has printed nothing since its checkpoint still resumes.

**Test.** `a_job_whose_lines_cannot_be_cut_from_a_shared_file_adds_one_whole_run_to_it`, which fails without the fix. `a_resumed_jobs_output_files_end_with_one_whole_run_and_repeat_nobody_else` allows only one outcome again.

**Cost.** Such a job loses its progress. Its first line after each checkpoint waits for one log entry. That entry needs version 14, so lines can still be repeated during an upgrade.

**What a later test found.** The first fix had the job append to both of its files, so a shared `-e` file left `1 1 2 3` in an `-o` file of its own. Each file is now judged by itself:
`a_job_that_begins_again_for_a_shared_file_empties_only_the_file_that_is_its_own`.
