# Ended jobs' logs took a user beyond a quota without bound

**Found by.** An independent test of quotas, by a model.

**How it showed.** A user who might have 10 files ran an array of 8,500 jobs that printed nothing, and then had 8,501 files. Nothing stopped more.

**Cause.** A log is made in spite of a quota, so that a job can always delete files. But it stays for 180 days.

**Fix.** A batch job fails, and says why, if its user is 4,096 files over the limit. `run` needs no log, so it still works, as does `logs --remove`.
The compute node checks that. A rule of the metadata service would have changed how its old log entries are applied.

**Test.** `logs_take_no_user_far_beyond_a_quota_on_files`, which failed before.

**Cost.** One more question at the start of a batch job whose user is near a quota. A user whose limit was set far below the present count must clean up by `run`, or on a login machine.
