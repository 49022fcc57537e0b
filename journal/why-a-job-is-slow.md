# Why a job is slow

## The problem

A job's summary gave its delay by paging and its wait for files. A job that waited an hour for a lock, or ran eight threads on one CPU, looked healthy. One that paged until its
time limit was told to ask for more time. The operator saw what was reserved, and not what was used.

## Where each figure comes from

A job that fits must pay nothing for this, so no figure has a timer or a system call of its own.

| Figure | Source | Not taken |
|---|---|---|
| Waits for a CPU | The stall finder already reads every thread's `schedstat`, at most four times a second | Pressure files need a cgroup, which a node may lack. Reading at each exit would count brief threads too, but costs every process |
| Waits for locks | The file client notes a wait only after the metadata service has said that the lock is taken | Timing every lock would count the rack's own round trip as another's fault |
| The holder | After a second of waiting, one question to the metadata service and one to the holder's node, and then ever more seldom | A job's id in each stored lock would change a stored type for the sake of a message. Asking every node grows with the rack |
| `cpu.stat`, `pids.current` | Counted when the file is read, one count at a time | The sampler's figure is up to ten seconds old, so a tool that reads once a second would see bursts and gaps |

The sum of threads' waits is no delay: two busy threads on one CPU wait for the whole run together, and lose half of it. So each interval's waits are divided by the mean number of threads that could run.

Waits overlap, and the parts should add up. Scaling them all down would make the pager's own use of the CPU look like a shortage of CPUs. So they are taken in the order in which one causes another.

## The dashboard

It already asked every busy node for its jobs each second, and now keeps the answers. Users' figures are gauges over the last day. Counters would begin again with the dashboard, and
would jump as it first reads the managers' history. Jobs' names are in no label, since their users choose them.
