# `scontrol requeue` ran a `--no-requeue` job a second time

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** The job's ledger had two lines. Slurm refuses.

**Cause.** The manager asked only whether it was a batch job.

**Fix.** An explicit `--no-requeue` is stored, and refuses it. A job from `submit` with neither option can still be requeued by hand, as before. A refused `requeuehold` takes its hold back.

**Test.** `a_job_that_must_not_be_requeued_is_not_and_a_requeued_one_is_not_listed_as_cancelled`, which failed before.

**Cost.** Jobs that were submitted before the upgrade do not have the mark.
