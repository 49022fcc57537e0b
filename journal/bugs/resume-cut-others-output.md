# A resume cut off other writers' output, or filled a quota with a copy

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** Two array tasks shared an `-o` file with `--open-mode=truncate`. One resumed, and the other's synced result was gone. In append mode, a job that had printed 6M of its user's 10M failed at its resume.

**Cause.** Pid 1 cut the file to its length at the checkpoint, whoever had written since. In append mode it always copied the earlier output, and did so after the checkpoint had been given up.

**Fix.** The dead node cannot say what it wrote, so the metadata service keeps a *tail* with the checkpoint: a file, a length and the one session that has written since. Another session's write removes the tail.
The job's own node removes it before a neighbour writes, and before a sync. Only a tail is ever cut, and by one log entry, so no append can come between the check and the cut.
A file without a tail gets the copy. Near a quota, or if the copy would be large, the tail is cut in append mode too. A file that has not grown needs neither.

| Other ways | Why not |
|---|---|
| Void the checkpoint when another writes | The job would begin again, and so empty the whole file |
| Never cut | `--open-mode=truncate` asks for one run in the file |
| Always cut | A requeued job's file is promised to keep each attempt's output |

**Test.** `a_resume_cuts_off_no_output_that_is_another_writers_or_was_synced`, `a_quota_fails_a_job_whose_output_it_cuts_short_but_no_job_for_being_resumed`. Both fail on the last release.

**Cost.** One more log entry in the pause for each output file, which was not timed. A stored field and three changes need version 14, so nothing is cut during an upgrade. A job's log is still copied.
