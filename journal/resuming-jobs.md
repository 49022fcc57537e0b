# Peers, output and connections of a job that moves or resumes

[Rebuilding](rebuilding-jobs.md) was made for a hand-over from a frozen original. [Standby checkpoints](standby-checkpoints.md) need two more things inside a shim, and Spark, Dask, PostgreSQL, SQLite and DuckDB could not move at all.

## Which peers void a checkpoint

| Option | |
|---|---|
| Void at every `connect` and `accept` | Spark and Dask connect to themselves all the time, and the C library tries `nscd` at each look-up of a user |
| Ask `sock_diag` who has the other end | It gives an inode, which must still be found among the job's descriptors, and it sees one network namespace |
| **Look through the job's own sockets,** before the call and again after it | Chosen. It takes time in proportion to the job's descriptors, but only while there is a checkpoint to lose. It was not timed |

In doubt it voids: an `accept` whose client within the job has closed already does so too. A datagram socket can send to anybody with no call that a filter could pick out, so making one voids, and a job that has one gets no standby.
A FIFO of the system image that is opened only for reading is not seen, since that would take a stop in every `open`.

## Output

Copying the marked part of an `-o` file would repeat other jobs' lines where several share it. So the file client counts the job's own bytes, and a part with any others is not copied.
Cutting the file back to the mark would give exactly one run's output, but somebody may have read the rest. That is done only with `--open-mode=truncate`.
We first checked only the inode and the length, and counted on a void if somebody rewrote the file. There is none, so the mark has a hash of both ends.

## TCP

Only connections with empty send queues and two open ends could be saved. Now the sender's queue is read in repair mode, and a closed end is made again and closed.
Rebuilding in repair mode too would keep sequence numbers, which nobody needs when both ends move.

After a kill on one host, Dask and Spark began again though they had checkpoints. We took the cause to be their old ports in `TIME_WAIT`, which `bind` refuses. With `IP_LOCAL_PORT_RANGE` set to the one port, `connect` takes it anyway.
Dask then resumed two times of two.

## Fetching what was cached

A program follows a chain through 12,000 scattered pages of its 512 MiB, with a cache of 128 MiB. These are the seconds of its first pass after each move, in three alternating runs of builds with little optimisation on a busy host.
The later build has other changes to paging too, so this is not the gain of this change alone.

| | Least | Median | Worst |
|---|---|---|---|
| Without | 1.15 | 1.74 | 2.74 |
| With | 0.10 | 0.23 | 0.56 |

Regions that were filled in bulk are left out, since a miss there brings the whole region. The first version also left out pages that were not known to have been used, and took 0.4 to 2.9 s.
A page that this very prefetch has brought is never known to be used, so the next move lost it.

## A new vDSO

Its functions are 16 bytes apart or more, and an absolute jump takes 12. `getrandom` gets the system call, since its states belong to the old kernel. All of this ran on one kernel, with a byte changed in one node's copy.
Copies of changed libraries are not built: they need a store for the whole rack, with its own collection of garbage.

## The real jobs

`sk-bench survival --scale 0.05` at a cache of 25%, with a checkpoint every second, on two CPUs of a host whose load was 100 to 270. The times mean nothing there.

| Group | Moves | Refused | Right while moved | Killed | Resumed |
|---|---|---|---|---|---|
| Mix and hard | 149 | 0 | 15 of 15 | 14 | 11. The others were killed in their first second |
| Everyday | 207 | 2, while Dask read `/proc` | 4 of 5 | 5 | 2, before the change to ports. PostgreSQL was killed in its first second |

Spark did not end within 200 s, either with 89 moves or after it had begun again. It took 118 s with checkpoints alone. With a cache of 75% and more time, it gave its native output after 132 moves. No run gave a wrong answer.

Of the three promises of `workloads/semantics` that had run out of time while moved, two now pass. The third signals every pid from its own to its child's, and a child that is born after a move has a pid some three million higher.
The differential fuzzer gave the same as Linux over 15,000 operations and 114 moves.
