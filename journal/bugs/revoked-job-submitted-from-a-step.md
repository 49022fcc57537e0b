# A revoked user's job queued others from a step

**Found by.** An independent test of revocations, by a model.

**How it showed.** `srun -w OTHER sbatch ...` was accepted from a job whose own `sbatch` was refused. The new job was free of the revocation.

**Cause.** The leader went by the time at which the caller was submitted, and a step on another node is a submission of its own.

**Fix.** It goes by the job at the head of the caller's family.

**Test.** `a_revoked_users_job_submits_nothing_from_a_step`, which failed before.

**Cost.** None.
