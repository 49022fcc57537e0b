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

## What it costs

`2a0fa89` against `6a214bc`, which also has other changes, GMAC digests among them. One virtual machine of 8 CPUs ran nothing else.

| | Before | With shims |
|---|---|---|
| `run true`, medians of 150 interleaved, twice | 20.4, 21.3 ms | 18.7, 19.2 ms |
| Its CPU time on the compute node, the job's included | 11.0, 11.2 ms | 19.9, 20.1 ms |
| A job that pages 32 MiB, medians of 30 | 157, 158 ms | 159, 161 ms |
| Its CPU time | 149, 149 ms | 164, 168 ms |
| `sk-bench spawn`: more than native, for a process | 1,240, 1,191 µs | 1,330, 1,143 µs |
| `sk-bench churn`, 4 compute and 8 memory nodes, 600 paging jobs in 30 s, once: start, p50 and p99 away from the leader's death | 17.5, 22.7 ms | 16.3, 24.7 ms |
| Cores used meanwhile, compute and memory | 0.77, 1.08 | 1.10, 1.52 |
| Jobs a second at saturation, an array and `run` | 535, 398 | **376, 284** |
| TCP links, with one job paging on 4 CPUs and 3 memory nodes | 33 | 15, and 18 in the shim |
| Private memory then | 35 MiB | 11 MiB, 11 in the shim, and 1.4 in the spare |

So a job starts no later, because the spare has done the `exec`, the namespaces and the mount ahead. But each job costs about 9 ms more of CPU time, and a
rack that does nothing but start empty jobs does 30% fewer. At 5,000 jobs a minute that is 0.75 cores in the whole rack. By `perf`, 2 ms of it
are the shell that watches the `/dev/shm` mount, and 2 ms that mount's threads. A job that never evicts makes no link. One that does makes its own,
with a handshake each, where jobs used to inherit them: that will grow with the number of memory nodes, and was not measured beyond eight.

Not done: starting that shell only when it is needed, which would put a process of root's where a job's freed pid could be; and using a
shim for a second job, which would keep its links but also whatever the first job did to it.

## Pids

`process_vm_readv` and `process_vm_writev` take a bare pid, and the job can free its agent's. We found no way to hold a pid against a job that has
taken its agent over. A tracer's zombie is released when another thread calls `execve`, and a process group of ours cannot be joined across a `setsid`. So:

- A read counts only if the agent's pidfd is still alive afterwards.
- A write cannot be taken back, so the shim lives in a pid namespace that holds only its job and its own threads. The only writes by the agent's
  pid go to the staging area, and the shim keeps those addresses unmapped in itself.

## Memory nodes

A memory node used to know one link from each compute node. Now a *writer* is a node, or one job on it. The monitor still frees a job's memory, since a
shim may have crashed: it closes the job in every group, which also fences that job's writer.

**A wrong guess.** After a group is lost, the monitor sends its heir a list of the jobs to keep. On separate links, a newer job's pages can arrive before that list. So at first the heir
also kept every job that had a link to it. Once the simulator had a writer for each job, seed 574 showed the leak: an heir that had missed a job's end
kept it for ever. It now spares only jobs that have written under the list's map or a later one (`696b4f7`).

## Bounds

We first thought of charging each kind of kernel memory where the supervisor sees it. But a job can call `mmap` unseen from where an agent's code may be, so
only the kernel's own account will do: a cgroup, or else `/proc`, sampled from inside the shim's namespace. The excess is bounded, and is not charged to
the cache, since that would evict every job's pages to pay for its page tables.

The cgroups were tried under systemd 252 and Linux 6.12, on an emulated machine, since the machines at hand have their controllers in cgroup v1. With `--mem 64M`, whose
bound is 193 MiB and whose `memory.max` is 449, the last `memory.peak` that we saw was 417 MiB for socket buffers, where the kernel ended the job. It was 201 MiB for page tables, 230 for
read-only pages and 305 for hidden memory, where the sampler was first. With `kernel.pid_max` at 8,192, a job was refused its 1,790th thread. A paged
job beside them ran on, and no cgroup was left after a fence or a crash.

What is done without a cgroup about sockets, ports and CPU time is [in a note of its own](bounds-without-cgroups.md).

## What attacking it found

| Attack | On | Now |
|---|---|---|
| A batch job holds the lock of its output pipe, so its pid 1 cannot be killed, and no time limit ends it | `2a0fa89`, by a test | The shim is killed, and then every process in its `/proc` |
| `echo 19 > /proc/self/autogroup` lowers the monitor's priority | `2a0fa89`, by a test | The shim starts a session |
| A job's calls to the rack take 947 of the monitor's 1,024 descriptors | `2a0fa89`, by a test | Bounded for each user and in all |
| The job names any of its processes, pid 1 included, as its new agent | By reading | The agent must share the thread's address space |
| A job takes all of the machine's terminals | By reading | 256 each |
| A job exits in time, hangs its shim as it ends, and so escapes its time limit | By reading | The limit runs until the job is gone |
| A job stalls a fault inside `getdents`, and so keeps a shared folder locked | By reading | [It is killed once another job waits](bounds-without-cgroups.md#a-folders-lock) |

The shim's session had a cost that we did not foresee. The file client's threads follow a job onto its CPU, and relied on a priority that counts only within one
autogroup. So small file requests became about three times dearer, until those threads were changed. The figures above have no such requests.

An audit with shims among the killed pagers, two rounds of 14 faults on compute and memory nodes, found no violation. It ran before the pager was rewritten.

The test of the stale pid is a race. It failed on `2a0fa89` in one run of two, on a busy host.

## Measured again, at full size

With 128 nodes on one host of 32 CPUs, the cost is far higher than the small rack showed: 262 to 363 empty jobs a second, where there were 1,349 or more, and a p99 of 930 ms
for a start, where it was 21. That is one short run. A profile of empty jobs has no single culprit: a sixth of all time is spent waiting for a readers' lock in the kernel, and
the rest is the making and ending of processes. Jobs that page also connect to their memory nodes anew, which we did not profile.
