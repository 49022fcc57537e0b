# Why a day of short jobs runs at half speed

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
while the cache has room. What remains is that `/tmp` has its names in Raft at all.
