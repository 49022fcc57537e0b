# Rebuilding a copy while it changes

A lost node's pages must be copied again while jobs overwrite, discard and fork them. A copy that was read before a
change and arrives after it must not bring the old page back.

## Options

Only the last was built. The others were only reasoned about.

| Option | Against it |
|---|---|
| Stop a group's writes while it is copied | A stall as long as the copy |
| Push pages in the stream of changes | Right, but writes wait behind gigabytes, and so eviction and faults do |
| Copy beside the stream, and compare version numbers | A discarded page needs a tombstone, and a fork must apply to pages that have yet to come |
| Send the tables in the stream, and pull the contents by digest | Chosen |

Tables are 14 bytes a page, so they can travel in order with changes. From then on the new node applies every change
like any holder. Contents can come late, twice or from anyone: they are kept only if a table still names their digest.
So no rule is needed against stale pages. A page that is overwritten meanwhile is never fetched, and a node that comes
back from a pause keeps every frame that is still current. A corrupt frame is repaired by the same code.

## How fast

One quiet host, `sk-bench failover`: four memory nodes, and a job that dirties random pages as fast as it can.

| `repair_rate`, for each node | Rebuilt at | Moved, of the bytes lost | The job slowed by |
|---|---|---|---|
| 1.5 GiB/s (1529205) | 2.5, 2.7 GB/s | 1.01, 0.99 | 24%, 26% |
| 768 MiB/s (0c3f58e) | 1.9, 2.2, 2.1, 2.2 GB/s | 0.99 to 1.00 | 27%, 24%, 12%, 10% |
| The same, later (03af674) | 2.1 to 2.3 GB/s | 0.99 to 1.00 | 47%, 25%, 35%, 40%, 11%, 43% |

The target is 1 GB/s for at most 25%. We took the lower rate on the first two rows, and the third shows that they were
too few to decide anything. We do not know why the slowdown varies so.
[The latest runs](../docs/performance.md#losing-a-memory-node) met the target, narrowly.

## A wrong guess

The first runs had the job 42% and 49% slower, and we looked for the cause in the memory nodes. Some of it was the
benchmark, which started a `splitkernel status` every 15 ms during the repair, and let those run on the job's CPUs.

## Scrubbing

At first a corrupt copy was found only when it was read. But reads go to one copy, so the other could be bad for the whole of a job,
and then one node's loss would kill it. Since a corrupt frame is just a page to pull, a scrub needed only a thread that walks the
tables and hashes. At 32 MiB/s it took 0.54% of a core on a node that held 2 GiB, and 5 µs a second on an empty one (one quiet host,
one run each). No other rate was tried.
