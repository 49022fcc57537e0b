# The tail of a start

With 5,000 jobs a minute on 128 nodes of one host, the median job started in 26 ms, but the p99 was 89 ms against a target of 50.

## A wrong guess

Memory nodes used over half of the busy cores, by polling for 3 ms after each read, so we blamed them. Runs of 40 s on a quiet
machine with 32 CPUs, leaving out the failover:

| They poll for | Their cores | p50 | p99 |
|---|---|---|---|
| 3 ms | 8.0 | 26 ms | 81 ms |
| 0.15 ms | 4.3 | 30 ms | 117 ms |
| Not at all | 4.0 | 32 ms | 140 ms |

Less polling made it worse. So we traced forks, `exec`s and connections, and cut each start into stages:

| ms | p50 | p99 |
|---|---|---|
| `run` starts, and reads the rack's file | 4.8 | 6.6 |
| It connects to the manager, which commits the job | 5.1 | 8.4 |
| Pid 1 starts, and builds the sandbox | 5.4 | 8.6 |
| The first process, from `fork` to `exec` | 4.9 | **19.0** |
| The program, to its first line | 2.5 | **14.9** |

(The first and third rows each add two stages' percentiles.) Only the last two have a tail, and they are what comes after
the job is pinned to its CPU.

## The herd

Each compute node gave a job the CPU that had been idlest in the last half second. All 64 read the same `/proc/stat`, so they
all chose the same few, and half a second later all moved on together. Runs of 30 s, one of each, all with
[the supervisor on the job's CPUs](a-days-work.md#where-the-supervisor-runs):

| Among the CPUs with fewest of the node's own jobs | p50 | p99 | Longest |
|---|---|---|---|
| The idlest (until `8f8a4e1`) | 26 ms | 69 ms | 133 ms |
| Any that is under 75% busy, at random | 25 ms | 35 ms | 71 ms |
| **The one that the choosing thread was just woken on,** if it is under 75% | 24 ms | 32 ms | 38 ms |

The kernel knows which CPU is free at this moment, and where it wakes a thread is its answer. The last two are too close for one
run each to part them. A rack with one compute node to a machine never had the problem.

## The full ten minutes

In the first run the p99 was 66 ms, which misses the target. Five minutes were near 30 ms, and four between
48 and 91, on a machine that was itself kept waiting by its host. The failover holds up about a second's jobs, which is a
sixth of the 1% that may be late. [A second run](earlier-figures.md#churn), on another machine, gave 25 ms.

## With shims

[A process for each job](a-process-for-each-job.md#measured-again-at-full-size) took the p99 to 930 ms. Four changes took its fixed costs away, and were measured only together:
shims are forked from a zygote (`c0e2458`), a job is closed only in the groups that it used (`d41146a`), its log is created while it starts (`96ee1a3`), and the threads for memory nodes
start only if it pages (`e14f4eb`).

**A wrong guess.** A poller is idle only within its own session, so we thought that other sessions' threads are sent to its CPU and then wait out its time slice. Three runs on one
machine of 8 CPUs agreed: a p99 of 101 ms, 53 without autogroups, and 25 with slices of 100 µs for everything. But they ran in that order on a new machine, the first under a profiler.
Taken in turn on another, with 36 nodes and leaving out the failover:

| Slices of 100 µs for | p99 at 1,250 a minute, ms | At 2,000, twice |
|---|---|---|
| Nothing | 16 | 24, 64 |
| Pollers | 18 | 27, 21 |
| Those, shims and compute monitors | 22 | 29, 299 |
| All nodes, and jobs | Not run | 114, 152 |

That is noise or a loss, so none was kept.

## What is left

At full size, `31f0023` [meets the rate and misses the p99](earlier-figures.md#churn). The benchmark's jobs page, and then take 21 of the host's 32 CPUs. A profile of the 36 nodes at 1,250 a minute:

| | Share of all CPU time |
|---|---|
| Shims' event loops, which poll | 34% |
| Monitors' runtimes, of all roles | 26% |
| Memory nodes' read threads, mostly polling | 14% |
| Shims' threads for their own links to memory nodes | 6% |
| Making shims and sandboxes | Under 5% |

So the cost is no longer in making the process. Handing a shim its monitor's links, and polling only while a CPU is spare, are the next things to try.

At saturation an empty job takes 19 ms of CPU time with 36 nodes on 8 CPUs, and 43 with 128 on 32. On a busy host, the threads that slept uninterruptibly were mostly taking a
`/dev/shm` mount down, which needs a lock of the whole kernel's, or waiting for the folder of logs, which is locked while each log is created.
