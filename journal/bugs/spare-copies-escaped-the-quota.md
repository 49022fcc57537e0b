# Suspended jobs' copies of their programs escape the quota

**Found by.** An independent test of quotas, by a model.

**How it shows.** A user with a quota of 2M suspended four jobs that ran one program of 100M. The rack stored 410M more, and `quota` blamed root.

**Cause.** [Those copies](upgrade-stranded-a-suspended-job.md) are root's.

**It is still open.** We built two fixes.

| Attempt | Outcome |
|---|---|
| Give the copies to the user, and let each job take half of what is left of the quota | Taken out again. Two independent tests, by a model, found that a suspended array used up the quota, so that the user's running job failed with `EDQUOT`. That takes only plain use |
| Give them to a uid that is derived from the user's, with a budget as large as the quota, and show them as the user's `KEPT` | It passed both of those tests, but came too late for an independent one, so it is only [a patch](../patches/spare-copies-with-their-own-budget.patch). Jobs that are suspended at the same moment can still pass the budget together |

**Test.** `the_copies_of_suspended_jobs_programs_stay_within_their_users_quota`, which is expected to fail. `a_suspended_array_leaves_its_users_quota_to_a_running_job` holds, and its script failed with the first attempt.
