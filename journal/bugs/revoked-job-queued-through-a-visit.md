# A revoked credential's job queued others through a visit

**Found by.** An independent test of revocations, by a model.

**How it showed.** A user's credential was replaced. A job of the old one ran `srun --jobid NEW sbatch`, and that was accepted.

**Cause.** A visit was allowed by the user's number alone, and a visitor's requests count as its host's.

**Fix.** A job of a revoked credential may visit only jobs that are revoked too.

**Test.** `a_job_of_a_revoked_credential_visits_only_jobs_that_are_as_old`.

**Cost.** Once a user has had a revocation, a visit from one of their jobs to a later one needs the managers. The old job can still change that user's files, so cancel it if the credential was stolen.

**The fix was incomplete,** as an independent test by a model showed. A step on another node, or a nested `run`, is a job of its own and later than the revocation, so it could visit. Both ends of a visit are now judged by the job that heads them,
and the test tries that way too. So for a user who was ever revoked, every visit from one job to another needs the managers.
