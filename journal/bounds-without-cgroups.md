# Bounds without cgroups

[Shims](a-process-for-each-job.md) left five ways for a job to harm others, most of them only where there is no cgroup. Each now has a test that failed before its fix.

## Ports

A job that binds every port of `ip_local_port_range` kept other jobs' shims from connecting to memory nodes.

| Option | Verdict |
|---|---|
| A network namespace for each job | It needs address translation on the host, and jobs could no longer be reached at their node's address |
| Count a job's ports, and kill it at half of them | Done, for other jobs' own sockets. It is late by a second, two jobs defeat it, and closed connections linger as nobody's |
| **Fall back on ports below 1024,** as NFS does | Done. No job of a user's can take those. A reader without a UDP port already used TCP |

## Socket buffers

We had not sampled them, since a job can put its sockets in a message, where no table of descriptors has them. But `sock_diag` lists those too, with their user, and
`fdinfo` says whether a socket has descriptors waiting in it. So a job that has any in flight answers for all of its user's sockets. The worst mistake that this can make is to kill
a job for what another of the same user holds.

Asking each socket through `pidfd_getfd` would have been shorter. But while we held a copy, the job's `close` would not free its port or take it out of an epoll set.

What a closed socket has left queued is charged to a socket that is no longer listed. We see the payload if a stream of the job's can read it, and nothing else. Guessing a full buffer for
each unread socket would kill honest jobs, so `doctor` names this instead.

## CPU time

With autogroups each session weighs as much as the whole monitor. Without them each thread weighs as much as one of the monitor's, and that is so **under the unit's cgroup too,** which we had believed
was safe: the `cpu` controller is not enabled below it, as a job and its pager must be able to yield to each other.

We thought that this was a matter of weights, and were wrong twice. A job's sessions spun on the compute node's only CPU, on Linux 7.3. One run of each:

| Design | Sessions | The heartbeat thread's longest wait | The node |
|---|---|---|---|
| None | 500 | 2.0 s | Suspected three times in 12 s. A `cancel` took 58 s |
| The monitor at niceness -20, its session too (`261ce02`) | 7,500 | Not measured | Fenced |
| That, and the supervisor puts a crowded job's sessions and threads at 19 (`f459ed7`, since removed) | 500; 3,000; 7,500 | 1.0 s; 3.4 s; not measured | Suspected; suspected; fenced |
| Real-time, set by hand, with or without that | 3,000 | None: it ran within 0.2 s, which is its own period | Well. A `cancel` took its usual 10 s and 3 more |

With 500 sessions at 19 the monitor outweighed them all twelvefold, and still sat runnable for a second. We did not find out why. A weight buys a share, and evidently no bound on the wait.

A monitor that is always real-time would take CPUs from jobs for its file transfers, and any thread that spins could hang it. So **one real-time thread watches the rest,** and makes them real-time for 30 s when they miss two ticks of
0.2 s. That needs no count of the job's threads, and so also covers those that it hides from its supervisor.

## The monitor's records

We had thought of inodes, which take a few times what a descriptor does. The larger hole was an open folder, which keeps a page of up to 1,024 names: 400 MiB took 1,700 descriptors. Handles now know who opened them, and
are counted in the background, which costs a request nothing.

## A folder's lock

Linux holds a folder's lock while `getdents` copies names out. A job can read its agent's userfaultfd before the pager does, and the copy's fault is then never answered. In the test, another user's `touch` waited until we gave up, after two minutes.

A mount of `/rack` for each job would cure it, and would cost jobs their shared page cache and shared mappings. So the job is killed instead, on three conditions that an honest job should never meet together:

- One fault has lasted 10 s, inside `getdents` or a write. It is known to be the same by the thread's count of completed faults, which waking it in vain does not change.
- The shim has reported no slow memory node meanwhile.
- A thread of another job has slept uninterruptibly through two looks. We cannot see which lock it wants.

Some who wait cannot be seen, such as a job that is still starting. So the first two conditions are enough after twice the grace time. That can
kill an honest job: one that writes from a private mapping of a file while the storage nodes are away for as long. We chose that over a wait with no end.

A wrong guess: that a fault in the kernel sleeps uninterruptibly too. It shows as an ordinary sleep, so the first version found nothing.

## Locks on the rack's files

Storage nodes keep these in memory. A file's were limited, but not against an unlock that splits a range, and nothing limited the sum.

| Option | Verdict |
|---|---|
| Charge them to the job | Only the names group knows how ranges merge and split, and it knows nodes, not jobs |
| A limit for the rack, or for each node | One job could then keep everybody else's SQLite from locking at all |
| **A limit for the rack, which spares each file's first 64** | Chosen. A locked file is open, and open files are charged, so those are bounded too |

## With a cgroup

`be2d669`'s changes, under the packaged unit, on an emulated machine of four CPUs with Linux 6.12 and systemd 252. The machines at hand have their controllers in cgroup v1.
An unprivileged user's hoards ran with `--mem 64M`, whose bound is 193 MiB and whose `memory.max` is 449. Each was killed and told why.

| Hoard | The last `memory.peak` seen, MiB | Stopped by |
|---|---|---|
| Read-only pages; page tables; hidden memory | 212; 214; 208 | The sampler |
| Records of mappings | 191, and about 200 in the shim | The sampler |
| Unix sockets; the same in flight; TCP | 298; 293; 411 | The sampler |
| Open folders | 23, and 125 in the monitor | The monitor |
| Datagrams from closed sockets, which no sampler sees | 448 | The kernel |

With `kernel.pid_max` at 8,192 a job was refused its 1,790th thread, and one with 1,500 busy sessions met its time limit. Another user's paged job lived through all this
and was right, as was one that wrote and read 300 MiB with the same `--mem`. The node was never fenced or restarted until we did that, and each time only the spare's cgroup was left.

This was the third run. In the first our own limit of 100 s ended those two honest jobs. In the second the emulated kernel crashed as it patched its own clock code, so the third had `tsc=reliable`.
