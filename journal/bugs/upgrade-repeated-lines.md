# A resume during an upgrade repeated lines

**Found by.** An independent test of upgrades, by a model.

**How it showed.** A checkpointed job lost two nodes of the last release in turn, and resumed on an upgraded one. It completed with two lines twice in its `-o` file.

**Cause.** When 547c64a2 resumes a job, it prints the earlier output again, and counts those bytes twice. From then on the count differs from the file's length, which means that the file is shared.
A new node voids its checkpoint when the job prints to such a file, so the resume took it that the job had printed nothing since. The old node had voided nothing.

**Fix.** If a checkpoint is from before version 14, and its shared output file has grown, the job begins again.

**Why it cannot resume.** The checkpoint has one number: the bytes that were counted twice, less those that are not part of the job's one run. A job that was resumed once after 100 bytes, and has the file to itself, gives 100. So does one that was resumed after 120, beside another writer's 20.
So does one that the old release has resumed a second time, and whose lines it has repeated itself. Copying the output is right only in the first case, and going on without a copy in none.

**Test.** A test on a rack of version 13, which can no longer run, repeated a line on a build without the fix. `upgrade_from_the_last_release.py` demanded a resume after every crash. From 547c64a2 it had to let that one job begin again. From 396d2f9b it demands every resume.

**Cost.** Until the rack has version 14, a job that shares its output file, or that an old node has resumed before, can begin again after a crash.

## The fix erased other tasks' output

An independent test of the fix, by a model, found that a job with `--open-mode=truncate` emptied its shared file as it began again, and with it another task's synced result. Such a job now resumes, as under 547c64a2. The fix above stays for the modes that keep the file.
A test on a rack of version 13 guarded that. `failure_during_an_upgrade_empties_a_shared_output_file.py` shows it with the last release's binary, and failed before.

## Such a job now fails

With `--open-mode=truncate` and a checkpoint from before version 14, a resume still repeated lines, and did not cut back a file that was the job's own either.
Storage nodes before version 14 did not record who had written since the checkpoint, so cutting or emptying the file could erase another job's lines.

If the file has grown, the job now fails and says why, and the file stays as it is. Its node first takes the job over, since the manager would answer a refusal by starting the job from its beginning.
No rack runs at version 13 any more, so the test is of the rule alone, on a stored mark: `a_truncating_job_fails_if_its_output_has_grown_since_a_checkpoint_from_before_version_14`.
