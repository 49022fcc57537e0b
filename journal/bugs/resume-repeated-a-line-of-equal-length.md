# A resumed job repeated another's line of the same length

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A second task emptied a shared `-o` file, and printed as many bytes as the first had. When the first resumed, it printed those again as its own.

**Cause.** Only the file's length told whether others had written to it.

**Fix.** The file client hashes what a job prints, and each save compares that with the file. It does so for up to 2 MiB on one node, beyond which only the length still tells.

**Test.** `a_resume_repeats_no_line_of_a_task_that_emptied_its_file`, whose script failed in three runs of three before.

**Cost.** A save reads up to 2 MiB more of each output file, in its pause.
