# A fenced node's `fstat` stayed out of date

**Promise.** On a node that is fenced and does not know it, `fstat` is out of date for a second at most.

**How it showed.** A job has a file open for reading, and its monitor is frozen and fenced. Another node then appends to the file. The job's `fstat` gave the old size for as long as the monitor stayed frozen.

**Cause.** A file's attributes were lent to the kernel for an hour, and only a folder's for the rest of the lease. That stops every path, but a descriptor passes no folder. The simulator's programs never called `fstat`.

**Fix.** All attributes last no longer than the lease, and a second at most. That costs one request a second for each file whose attributes are in use. The simulator's programs now keep a file open, and `scripts/plant-bugs loans` plants the old rule.

| Not chosen | Why |
|---|---|
| An hour for files that nobody has open, and a drop at each `open` | We never hear of an `open` with `O_PATH`, and each `open` and `fstat` would cost a drop and a request |
| Dropping all loans when the lease runs out | A frozen monitor drops nothing |

**Test.** `a_fenced_node_that_has_not_heard_soon_answers_no_fstat`.
