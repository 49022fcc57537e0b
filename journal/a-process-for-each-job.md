# A process for each job

**Decision.** Each job's supervisor, pager and `/dev/shm` live in a process of their own, the shim. It is pid 1 of a namespace
around the job's, and has its own links to the memory nodes.

## The problem

Short C programs, run by an unprivileged user on `2a0fa89`, aborted the compute monitor in two ways, froze it, used up its descriptors, and grew
its heap without a charge. One read another user's memory: it killed its agent, and the pager went on reading that pid. Each
had a fix of a few lines (`12d62bc`). But the supervisor and the pager act on numbers that a job chooses, with overflow checks on and
`panic = "abort"`, so there was no reason to think that these were the last.

## Options

| Option | A panic | A stuck lock | A leak | A stale pid | Cost |
|---|---|---|---|---|---|
| Fix each case | Ends every job | May hold up every job | Everybody's | Anybody's | None |
| Unwind, and catch panics by thread | Leaves locks and the shared log in any state | A thread cannot be killed | Everybody's | Anybody's | None |
| A shim, with pages relayed by the monitor | One job's | One job's | One job's | Its own job's | A copy and two wakeups for each batch, through one shared process |
| **A shim with its own links** | One job's | One job's | One job's | Its own job's | Below |

Only the first and the last were built. The second cannot meet the aim, and the third puts a shared process on the path of every miss.
