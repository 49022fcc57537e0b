# A full queue killed running jobs

**Found by.** A review of `ee1418c`, which filled one user's share of the queue with three arrays.

**How it showed.** A running job failed at its next `srun`, with "the queue is full". Two users could do that to everybody.

**Cause.** A step on another node is submitted as a job, and was charged like new work.

| Option | |
|---|---|
| No bound for children | One job could grow the managers' state without end |
| A fixed allowance for each job | One that is enough for `xargs -P 1000` is millions for a rack of jobs |
| Wait for room | The waiting jobs may depend on this one |
| **A second account, as large as the queue's, for the children of running jobs** | Chosen |

Each child has a live `run` process, so that account is hard to fill. If others do fill it, a job may still have one child for each CPU that it holds, which covers a step on each of its nodes.
A batch job that a job submits is new work, and can be refused.

**Tests.** `a_running_job_starts_its_steps_and_children_though_the_queue_is_full`, `children_are_bounded_but_one_jobs_cannot_keep_out_anothers_steps`.
They fill the queue until it refuses, so they hold whatever its bounds are.

**Cost.** The managers' state can be twice as large.
