# Why a day of short jobs ran at half speed

The first `sk-bench day` on a quiet machine finished 36,500 jobs an hour where plain Linux finished 80,000.

We suspected the queue, since a large job makes CPUs wait for it. But jobs held 95% of the CPUs' time, against 98%. They
were simply slower: 0.24 s for the smallest size, against 0.11 s. None of them ever missed a page.

A profile of the compute node's four CPUs, over 72 of the smallest jobs:

| | Share |
|---|---|
| The programs | about 58% |
| Idle, while jobs waited | 19% |
| The pager, filling first touches | 11% |
| The file client and the monitor's runtime | 5% |
| The tracer | 4% |

Each name made or removed in `/tmp` took 1.3 to 2 ms. We then took costs away, to see what a design could gain at most.
The same 72 jobs took 3.0 s on plain Linux:

| On the rack | Seconds |
|---|---|
| As it was | 4.96, 5.20 |
| Two jobs to a CPU, so that one runs while the other waits | 4.59, 4.83 |
| Scratch files in `/dev/shm`, where names are local | 4.53 |
| That, and input on the node's own disk | 3.94 |
| All three | 3.93 |

Two jobs to a CPU is the only cure that lies with the scheduler. It gains 7%, and nothing once files are quick, and
it would halve the speed of every job that does not wait. So `-c` still means CPUs of one's own. The work went to the
causes instead: a new name in `/tmp` now takes one round trip where it took three, and larger processes stay unpaged
while the cache has room.

## Names without consensus

Only one job sees its `/tmp`, and it dies with that job's node. Nobody needs to agree on its names.

| Option | Verdict |
|---|---|
| A local tmpfs | It holds file data without bound on the compute node, which [the rules of measurement](../docs/internals/benchmarks.md) forbid |
| Names only in the monitor, and a numbered file on storage for each one's data | Only reasoned about. A million names would take the monitor hundreds of megabytes, and there is nowhere to spill them |
| Send every change at once, and do not wait | Only reasoned about. Nothing local could say that a name is taken, or a folder not empty |
| **A local tree that runs the names group's own code, and a log of steps that is sent when needed** (`e54d92e`) | Chosen. Spilling is sending the log and dropping the tree |

The script around each job makes a folder and some links, and later reads its output and removes them. That took 22 to 34 ms
(65 for one program), and now takes 15 to 17, against 6 to 9 natively (best of five, on a busy host).

We had called this most of the gap, and it was not. With [leases that survive a busy parent](name-leases.md#a-busy-parent) and a job's
log created in one step, 1,200 jobs on four CPUs went from 54,100, 51,800 and 49,900 an hour to 58,200, 55,100 and 53,800 on
the same three machines. That is 7%.

We had gone too far, though. An `open` that made a file asked nobody, so it succeeded on a node that was fenced and had not heard.
It now first reads from the names group, as every other `open` of a file does. All figures on this page are from before that.

## Where the supervisor runs

Polars was still 120 to 170 ms slower than natively, and it stops in the supervisor some 300 times. Its thread could
run on any of the node's CPUs. On a full node all others have a job, while the stopped thread's own has nothing to do.
72 of the smallest jobs, three times in turn on each of three machines, where natively they took 1.6 to 1.7 s:

| The supervisor's thread | Median, s | Range |
|---|---|---|
| Anywhere | 2.88 | 2.67 to 3.12 |
| Anywhere, and the monitor's threads have slices of 100 µs | 2.95 | 2.63 to 3.24 |
| **On the job's CPUs** (`0ad4f19`) | 2.71 | 2.47 to 2.94 |
| Both | 2.74 | 2.29 to 3.01 |

The machines drifted, so the ranges overlap, but pinning won 17 of the 18 pairs. Short slices did nothing.

A whole day then ran at 60 to 68% of the rate of ordinary servers. [Later runs](earlier-figures.md#a-days-work) have their own figures.

## What is left

Jobs hold 92 to 94% of the CPUs' time, since nodes keep being killed and the servers' never are. And each job waits for storage
nodes over a dozen times: for its log, for each `open` and unleased step of a path, and for its result to reach two disks. In one
trace of a 78 ms job, before the leases and the log were improved, that was 23 ms. Preparing the next job while the last one ends
would hide some of it. We have not built that.

## With shims

The aim is now 90%. It is missed: [39% in the one run with failures](earlier-figures.md#a-days-work), whose host was short of CPUs. In that run the jobs' CPUs were
idle for 14 to 21% of the time between failures, against 5 or 6% on the servers, and the smallest jobs took 0.37 s against 0.13.

Besides [a cheaper shim](the-tail-of-a-start.md#with-shims), two designs were tried, both on a machine with two to three times more work than CPUs.

**Leaving processes unpaged while the cache holds the whole reservation** (`fe92483`, removed in `911e26f`). Medians of 13 runs in turn, in ms:

| | Polars | DuckDB | matmul | JVM | xz |
|---|---|---|---|---|---|
| Plain Linux | 241 | 244 | 120 | 311 | 47 |
| `run` | 321 | 273 | 161 | 396 | 74 |
| `run`, unpaged | 339 | 262 | 150 | 362 | 75 |

That is 3% in sum, which is within the noise.

**Short time slices for shims and the compute monitor.** Days of 300 jobs on 8 CPUs with no failures did 59,200 and 68,000 an hour without, and 74,400 and 63,600 with.
The servers' own rate went from 46,600 to 76,300 between those runs, so their ratios of 78, 146, 103 and 90% show only the noise. An earlier day of 200 jobs gave 81%.

**There is no one bottleneck.** In a profile of that day, monitors' runtimes took 8% of all CPU time, the supervisor 3%, and shims, sandboxes and FUSE 3%. The pager took 8%, about what the
kernel's own faults had. The rest is the waiting described above, and the failures that only the rack has. To reach 90%, nearly all of these would have to go.
