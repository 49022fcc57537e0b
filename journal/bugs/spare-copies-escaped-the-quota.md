# Suspended jobs' copies of their programs escaped the quota

**Found by.** An independent test of quotas, by a model.

**How it showed.** A user with a quota of 2M suspended four jobs that ran one program of 100M. The rack stored 410M more, and `quota` blamed root.

**Cause.** [Those copies](upgrade-stranded-a-suspended-job.md) were root's.

**Fix.** Each is given to the job's user before it is written, though its folder stays root's. A job's copies may take half of what is left of the quota, so that a suspension leaves the user's running jobs room.
A file that does not fit gets no copy, and the job is suspended all the same.

**Test.** `the_copies_of_suspended_jobs_programs_stay_within_their_users_quota`, which failed before. Four jobs that race for room for two were tried with a script.

**Cost.** One more question for each suspension, and 3 s if it loses such a race. The job of a user with little room may not outlive an upgrade.
