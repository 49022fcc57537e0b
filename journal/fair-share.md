# Fair share, backfill and preemption

**The problem.** Jobs started in the order of their ids. One user's array of 40 made everybody else wait, and nothing about a job could be changed once it was submitted.

## The simulated day

`manager/src/tests/shared_day.rs` runs the real leader and a replica on a virtual clock: 64 nodes of 32 CPUs, six users in two accounts and none, and jobs of 1 to 32 CPUs.
On the *even* day each user submits their part four hours ahead. On the *flooded* day the user with one-CPU jobs, whose part is a tenth, first submits half a day of the whole rack's.
"In order" is the same scheduler with one user and no time limits, and so with no shares and no backfill. It is not the old code. All rows have a half-life of six hours and seed 1, on which the constants were chosen.

| Weight of the past | Claims by deadline | Waits a pass | Even: jobs | CPUs busy | Least and most of a share | Flooded: least and most |
|---|---|---|---|---|---|---|
| In order | | | 11,715 | 92.9% | 0.99, 1.01 | |
| 1 | All | 256 | 13,230 | 99.1% | 0.89, 1.13 | 0.81, 1.73 |
| 8 | 4 | 256 | 12,965 | 97.9% | 0.97, 1.09 | Not run to its end |
| 32 | 1 | 256 | 12,796 | 97.5% | 0.97, 1.10 | Not run to its end |
| 8 | 4 | 128 | 12,685 | 97.7% | 0.98, 1.05 | 0.94, 1.25 |
| **32** | **4** | **128** | **12,464** | **97.6%** | **0.99, 1.02** | **0.95, 1.22** |
| 32 | 4 | 64 | 12,288 | 97.1% | 0.99, 1.01 | 0.94, 1.24 |
| 32 | 1 | 64 | 12,188 | 96.2% | 0.99, 1.01 | 0.94, 1.24 |

Seeds 2 and 3, run afterwards with the chosen row, kept the even day within 2% at 5% more jobs, and gave the flooder 1.24 to 1.25.

The first guess gave the past and the present equal weight, and missed the shares. The past is a mean over six hours, so a user who is always a little over is pushed back only a little.
By itself, raising the weight from 8 to 32 took the worst error from 5% to 2%, and halving the waits from 9% to 5%. Each cost 2% of the jobs, mostly small ones.

**The flooded day missed 10%** for the user who floods, though nobody else lost more than 5%. A shallower pass did not help, and left 4% more of the CPUs idle.
We guessed that one-CPU jobs fit gaps which nobody else can use, and planned to deny them those. That was wrong. The flood finds the rack empty, and gets 1.35 hours of all of it, where its part of the day is 2.4.
It is then held back only until that use has decayed, so much of it is forgiven. Arithmetic on that alone gives 1.20 for a half-life of six hours, 1.08 for a day, 1.04 for two days, and 1.01 for Slurm's week.

We took two days, since a week would make a weekend's use of an idle rack cost its user most of the next week. The weight of the past rose with it, to 256, so what is held still counts as a quarter of an hour. Nothing else changed.

| Seed | In order: jobs | Even: jobs | Least and most of a share | Flooded: least and most |
|---|---|---|---|---|
| 1 | 11,715 | 12,430 | 0.997, 1.005 | 0.988, 1.050 |
| 2 | 12,040 | 12,582 | 0.997, 1.006 | 0.986, 1.058 |
| 3 | 11,965 | 12,470 | 0.997, 1.006 | 0.988, 1.055 |

A pass looks at every node for each waiting job. On the even day an entry took four times as long as in order, about 1 ms in a lightly optimised build on a loaded machine.

## Decided by reasoning, and not measured

- **Whose job is next** is decided within each pass, from heaps of users and accounts. Slurm's way, a number for every job that is worked out now and then, would cost time for each of 100,000 queued jobs.
- **Only accounts that the operator has set up count.** Otherwise a user could gain shares by making up names.
- **A job that has been at the front for five minutes stays there.** Ranks change whenever a job ends, and a large job would lose the CPUs that it had gathered each time.
- **The first waiting jobs claim the node that must be free first.** Backfill fills the node with the most free CPUs, and the claim would then move on for ever.
- **An unknown `--qos` is ignored with a warning,** as all were before, since scripts from other sites name their own.

## An urgent job when all memory is reserved

These were weighed by reasoning, and only the last was built.

| Option | |
|---|---|
| Requeue other jobs | They lose their work |
| Keep a part of the memory for urgent jobs | It lies idle all day, and is still too small for some |
| Let urgent jobs exceed the total | An admitted job might then have nowhere to put its pages |
| **Lend what suspended jobs have reserved and never used** | A frozen job cannot grow, so this is safe while it stays frozen |

The manager learns a job's peak only once the job is frozen, so it first assumes that nothing is used. It remembers the answer, and so suspends a job in vain at most once for each time that the job grows.
Putting every job's peak in the heartbeats would spare that, at a cost in every heartbeat.

No loan is recorded, so a new leader needs nothing. But a test then showed that changing a running job's QOS hid the borrower, and would have woken its lenders. That is now refused while the rack is overcommitted.

Lending is `f1a214e`, and was reverted. An admitted job is promised room for its whole reservation at all times, and a lender would have it only when the borrower ends. Neither the simulator nor the audit covered it.

## Mistakes on the way

- A later claim that held no idle CPU still set the time by which a node's idle CPUs were needed, and so stopped all backfill there. A unit test caught it.
- A suspended job kept its locks on the rack's files, and an urgent job that wanted one waited for ever. A node now refuses to be preempted while the job holds one.
  A lock that is only a file's existence, or a port, can still do that. `scontrol requeue` or a time limit on the urgent job ends it.
