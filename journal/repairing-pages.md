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
Runs at 262f057 met the target in five failures of six.

## With one CPU for each node

Those hosts had 28 CPUs for the memory nodes. On 8 CPUs, of which the job has four, `sk-bench failover` at 1fc9da5 slowed it 6 to 7 times after a crash, and 23 to 30 times
after silence.

The difference was a bug. A datagram's timeout is 0.6 ms, so a holder that was 3 ms late had two strikes, and the read went on to the silent node that it was
replacing. "The group has one holder" was taken for "this node has the only copy", so the read waited 400 ms there. Now only the holder is waited for that long, and
silence costs 7 to 8 times, where a crash costs 5.

The rest is a wait for CPUs: a poller yields to a thread of the repair, and gets its CPU back 1.5 ms later. We suspected `malloc`'s two arenas, but a trace of
context switches showed 5 ms on locks against 158 in yields. In thousands of touches a second, from about 80, in one to four runs each:

| | During the repair | Which took |
|---|---|---|
| As shipped | 6 to 26 | 1.75 to 2 s |
| 2a0fa89 | 20 to 38 | 1.25 s |
| Demand reads at nice -15 | 21 to 39 | 2 s |
| Demand reads in real time | 4 to 32, and as bad without a repair | |
| The runtime's threads at nice 10, or in the idle class | 9 to 47 | 2.25 s |
| The same with a time slice of 0.2 ms | 3 to 34 | 1.5 to 1.75 s |
| `repair_rate` of 256M | 17 to 77 | 2.5 s |

We changed none of these. Priorities only spread the same loss over a longer repair, since the CPUs are all in use either way. 2a0fa89 loses less, so
repair has become dearer. Its digest was cheaper and it answered pulls with no change of thread, but we have not shown that either is the cause.

## A wrong guess

The first runs had the job 42% and 49% slower, and we looked for the cause in the memory nodes. Some of it was the
benchmark, which started a `splitkernel status` every 15 ms during the repair, and let those run on the job's CPUs.

## Scrubbing

At first a corrupt copy was found only when it was read. But reads go to one copy, so the other could be bad for the whole of a job,
and then one node's loss would kill it. Since a corrupt frame is just a page to pull, a scrub needed only a thread that walks the
tables and hashes. At 32 MiB/s it took 0.54% of a core on a node that held 2 GiB, and 5 µs a second on an empty one (one quiet host,
one run each). No other rate was tried.
