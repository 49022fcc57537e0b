# A job failed for a loss of which its copy had told it

**How it showed.** On a full rack, a job wrote to a file, and then called `sendfile` into another descriptor of it that had `O_SYNC`. The call gave `ENOSPC`, and the program handled that. The job still failed for writes that could not be saved.

**Cause.** The kernel copies in parts, and syncs after each. It turns the error of any sync but the first into a [short count](index-outran-the-log.md), which tells nothing of the earlier write. FUSE's `fsync` has no offset, so we counted no sync inside a copy as heard.

**Fix.** A handle with `O_SYNC` remembers where its thread's first write since the last sync began. If the copy began there too, the error reaches the program, and the loss counts as heard.

**Test.** `the_error_of_a_copy_into_a_synchronous_file_tells_a_job_of_a_loss`. That a later part's sync still hides a loss has no test, since the loss would have to come between two parts.

**What stays.** A handle remembers only one thread. If a second writes through it during the copy's first part, the job fails as before.
