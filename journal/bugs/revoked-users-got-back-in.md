# A revoked user could get back in

**Found by.** An independent test of the guards between users, by a model.

**How it showed.** A script that submits itself on `SIGTERM` outlived five `scancel --user`. Just after a restart, storage nodes answered the user.

**Cause.** A job's requests carry no credential, so none was refused. A storage node serves before it has its first view.

**Fix.** A job from before the revocation queues nothing. Refusing only cancelled jobs was not enough, as an independent test of the fix showed: jobs that submit in a loop outran `scancel`. A storage node refuses users until it has a view.

**Test.** `a_revoked_user_gets_in_neither_by_a_cancelled_job_nor_by_a_restart_nor_by_recover`.

**Cost.** Users cannot read logs from a storage node that has restarted while no manager runs.
