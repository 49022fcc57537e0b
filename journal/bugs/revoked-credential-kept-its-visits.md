# A revoked credential kept its visits

**Found by.** An independent test of revocations, by a model.

**How it showed.** A shell that had been opened by `srun --jobid` still took commands 70 s after its credential was revoked. No listing shows such a visitor.

**Cause.** Credentials were checked at each handshake and each call, but not on a link that carries streams.

**Fix.** A visit ends when its credential is revoked.

**Test.** `a_revocation_ends_the_shells_that_visit_a_job_and_leaves_the_job`.

**Cost.** None. The shell of a `run` was [a separate fix](revoked-credential-kept-its-shell.md).
