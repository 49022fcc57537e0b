# Admission and the queue

The manager must start 5,000 jobs a minute, each exactly once although its leader may die at any moment, and admit no more than
the rack could still protect after losing a memory node. Only one design was built.
It [starts over 1,100 jobs a second](earlier-figures.md#churn) on one host, against a target of 500. Its
slow starts came from [the choice of a CPU](the-tail-of-a-start.md), and not from the queue.

## Where scheduling happens

| Option | Commits before a job starts | |
|---|---|---|
| The leader schedules, and commits its decisions | two | It must keep track of decisions in flight, and a new leader must rebuild that |
| **Every replica schedules, inside `apply`** | one | Chosen. A start cannot be lost or doubled by an election, because it is a function of the log |

Only the second was built. Its price is that scheduling must be deterministic and cheap on every command, so a pass
stops after 64 jobs have had to wait, and a node's readiness goes through the log. [The leader decides now](deciding-on-the-leader.md), still in one commit.

Orders to a compute node are numbered, and it asks for those after the last that it saw. Sending the list of jobs that
should be running is simpler, but a deposed leader's old list would start a finished job again (only reasoned about).

## Once only, with a bounded history

A submission carries a random token, which the manager remembers as long as the job. At 500 jobs a second the history of
20,000 lasts 40 s, so a client that was stopped in mid-call could outlast it. So each try also says how long ago the
first was. If submissions of that age have been forgotten, the manager refuses rather than risk a second run.

## Large jobs

Strict order wastes the rack, and letting small jobs pass starves large ones. Slurm's backfill needs time limits, which
most jobs here will not have. Instead a job that does not fit *claims* what it needs, on the node closest to fitting,
and later jobs get the rest. All three alternatives were only reasoned about. The cost: a job that needs all the
memory holds up everything behind it until the running jobs end.

## Jobs that start jobs

A job that holds every CPU and calls `run` would wait for ever. Lending the parent's CPUs to one child at a time still
deadlocks `run a | run b`, so children may overfill CPUs freely, and go first in the queue. Memory is never lent. If
every running job waits for a child and none fits, the oldest child fails with a reason. We first missed that a draining
node must take children too, or the drain waits for a parent that waits for the drain.

## Memory

Reservations must fit twice into the memory nodes without the largest, less a sixteenth for the unevenness of hashing.
So three nodes of 4G admit 4G, a third of their DRAM; 48 admit 46%.
