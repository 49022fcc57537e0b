# A singleton ran beside its namesake, and limits counted the wrong jobs

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** A later job of the same name overtook a singleton, which then started beside it. A user's job that waited for a busy node kept her others from an idle one. A `run` inside a job could be larger than its user's limit.

**Cause.** Namesakes were judged only at submission. Waiting jobs counted against limits, so that small ones could not starve them. No limit applied to children.

**Fix.** The leader looks for a running namesake at each start. A waiting job leaves its limit to later ones until that has once cost it room. A child that exceeds both a limit and its parent is refused.

**Test.** Those of the manager's `tests/making_way.rs`. They were not run on the old code.

**Cost.** A large job of a limited user can lose one turn.

## What remains

Many small children pass a limit together. The manual has always said that children never wait for a limit, and programs rely on that.

| Option | What breaks |
|---|---|
| A child waits for the limit | Its parent holds a part of that limit until the child has ended |
| It waits only while a sibling runs | `run a \| run b` hangs, as does any server with its client. The managers cannot see who waits for whom |
| It is refused | A job fails because of what its user's other jobs hold at that moment |

The children do count, so the user's further jobs wait. `the_jobs_that_a_job_runs_stay_within_their_users_limit_together` is expected to fail.
