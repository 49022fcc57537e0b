# By default, a job's output had rows twice after its node's failure

**Found by.** A model, in the role of a new user.

**How it showed.** A job with a plain `sbatch -o rows.txt` lost its node, resumed and completed. Its file had 123 rows for 100, with nothing to show where the lost attempt ended.

**Cause.** A requeued job appended by default, and a resumed one printed its earlier output again. Slurm empties the file, which we had avoided since it erases other tasks' lines in a shared file.

**Fix.** A resume now cuts [the job's tail](resume-cut-others-output.md) by default too. A job that begins again has no checkpoint to say who has written, and its last node is dead. So each commit to an output file names the job whose bytes it has,
and the metadata service remembers the files that only one job has written. The next attempt truncates its file on that condition, in one log entry, so no append can come between the check and the cut.
If that is refused, or a tail cannot be cut, a line marks where the output begins again.
The file client adds the condition to pid 1's truncation, so it must know the job until pid 1 is dead. At first it forgot a job that was cancelled at that moment, and a shared file was then emptied.

| Other ways | Why not |
|---|---|
| Always empty it, as Slurm does | Array tasks that share a file would lose each other's results |
| Empty it if its name has `%j` | `-o rows.txt` is as common, and anybody can append to `slurm-41.out` |
| A tail for each running job, with no checkpoint | Two more log entries for every job, and records to clean up after dead nodes. The mark on a commit needs no request of its own, and goes with the inode |
| Empty a file outright if it is older than the job, since the first attempt may have died before it did that | We did at first. It erased an earlier job's results that had since come to have that name, by `mv` or by a link such as `latest`. The change time would catch only the first |
| Ask first, and then truncate | Two tasks that lost the same node start again together |

**Tests.** `by_default_a_resumed_jobs_own_output_file_has_each_line_once`, `by_default_a_job_that_begins_again_empties_its_own_files_and_marks_those_that_others_have_written`, `by_default_a_line_marks_where_a_resumed_job_prints_again_after_others_lines` and `a_requeued_job_empties_its_output_file_unless_it_asks_to_append`. All fail on the last release. `a_job_that_is_cancelled_as_it_begins_again_keeps_others_lines` holds pid 1 just before its truncation.

**Cost.** A job id in each commit to an output file, and an entry in the metadata service for as long as that file exists. What a job printed before the rack had version 15 counts as somebody else's.

**What stays.** A resume [cuts off nothing that has been synced](resume-cut-synced-output.md), so such a file gets the line and the copy, though only the job has written it.
If the first attempt died before it had emptied the file, or had another name for it through `%N` or `%r`, the old contents stay above the line.
The line is a write like any other, so on a full rack it fails the job at its start. Going on without it would bring this bug back once there was room again, so that stays.
