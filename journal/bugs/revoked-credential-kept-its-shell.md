# A revoked credential kept its shell

**Found by.** An independent test of revocations, by a model.

**How it showed.** `run -- sh` still took commands 70 s after its credential was revoked. That user's `sacct` and `logs --usage` said after 20 s that the storage nodes do not answer, and `nodes` listed every node as down.

**Cause.** The link of a `run` was checked only at its handshake. The archive's client took a refusal for silence, and so did `nodes`.

**Fix.** Input from a revoked credential is not passed on, and cancels its job with that reason. The job is not sent an end of input either, since it would take a part for the whole. The three commands report the refusal.

Cutting every link at once was not taken, because that ends the job, and a revoked user's jobs are promised to stay. Holding the input back would have left a pipeline waiting for ever.

**Test.** `a_revoked_users_open_shell_takes_no_more_commands_and_her_other_jobs_stay` and `a_revoked_user_is_told_so_and_not_that_nodes_are_down`.

**Cost.** A job that is still being fed through `run` ends when its user's credential is replaced.

**What stays.** A process that a visitor has left behind by `setsid` runs on, with no link to anybody. It is a part of the job, and `scancel` ends it. Hunting it down would gain nothing: a visitor has the user's rights,
so it could as well have put its code into the job's own processes or scripts.
