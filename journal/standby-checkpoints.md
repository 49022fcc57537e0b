# Checkpoints that outlive their compute node

**The problem.** A [move](moving-jobs.md) needs a living original. A job whose node died began again, and a suspended job pinned its node. Memory was filed under its compute node, and freed by that node's fence.

## Where the pages are kept

Both options were weighed by reading. Only the second was built.

| | A copy of the shard, under a key that no node owns | Kept spaces in the job's own shard |
|---|---|---|
| To take one | Copies every table and version record | Adds a name to each table |
| An unchanged page | One frame and two records. Spilling either frees nothing, compressing both doubles it, and repair fetches it twice | One record, as after a `fork` |
| New state on memory nodes | A key with no writer | None: a kept space is a tagged `SpaceId` |

The first is what a move does, and would have been less code. But it lasts for hours here, and after one repair every job would take twice its memory.

The plan had marks with epochs in each shard, and a `TakeOver` that changed a shard's writer. Neither was needed.

- The epochs were for a `Close` that arrives before the view that lists the key. But a monitor that can send `Close` is alive, so it can simply wait until its own view no longer lists the key. A fence comes in a view, and so after the listing.
  That left `ShardImage`, whose encoding is positional, as it was.
- `Restore` is `Inherit` with a filter. The new stay has a key of its own, so a target that declines or dies has touched nothing.

**Room.** We first meant to have the compute node forget its checkpoint when it sees a full memory node. Its `Forget` would wait in each group behind the very write that was refused. So the full node drops checkpoints by itself.
The two copies can then differ, and a job could have resumed with one copy of its pages. Each group therefore gets a marker, and any node of the chain that lacks it refuses the `Restore`. That also finds a group that was lost.

## The manager

| Question | The plan | Chosen, and why |
|---|---|---|
| Who claims the files? | The leader | The node that rebuilds the job. The leader then has nothing to finish after an election |
| Is a checkpoint good for a second death? | Yes, once more | No. The job gets a new one at once, which costs little as nothing is changed yet. So one key is listed for each job |
| A suspended job | Pending, and then a new attempt | The same attempt, with no node. Its reservation, its record and its share of the rack need no new rule |
| Signals for it | | The manager holds them, and sends them with the order to restore |

A suspension gives up a living original, so the job is first rebuilt once on its own node. The first such trial always failed, since the original holds its pids in the node's table. The trial now leaves out pids, ports and locks.
It also leaves out robust lists. Killing the copy would otherwise mark mutexes in a mapped file of `/tmp` as abandoned, under an original that may yet thaw.

**What failed.** A suspended job first resumed from its live spaces, since a full node could drop a checkpoint just before it heard of the suspension. One test in four then found all its pages gone.
When the original is killed, its pid 1 can die before its shim, which then frees each space as for any exit. A move had the same hole if its original was killed during the rehearsal.
Both now use kept spaces, in one *pinned* generation that no node drops. The view then needs no kinds of checkpoint.

**Preempted jobs stay in place.** A check of 25 things that others can do to a suspended job's files found seven after which no node could rebuild it, such as renaming its working folder. The owner of a preempted job has not asked for that risk.

## The pause

`sk-bench pause`, with a cache of 25%, on eight CPUs of a busy host. In seconds:

| Job | Cause | The job's pauses | The commands, which also flush while it runs |
|---|---|---|---|
| 1 GiB | Move | 0.21, 0.15, 0.13, 0.16 | 0.5 to 1.0 |
| 1 GiB | Checkpoint | 0.08, 0.11, 0.10, 0.09 | 0.4 to 0.6 |
| 1 GiB | `suspend` and `resume` | 0.32, 0.41, 0.32, 0.35 | The same |
| 16 GiB, four CPUs | Move | 2.8, 2.4, 2.0 | 7.8 to 23 |
| The same, with the new flush | Move | 1.0, 1.1, 1.6 | 9.7 to 12.5 |
| 8 GiB, four CPUs, the new flush | Checkpoint | 0.32, 0.47, 0.78 | 5.4 to 8.1 |

Writing one GiB to `/rack` and reading it back took 3.3 to 6.0 s. The two rows of 16 GiB are one run each, and their builds differ by other changes to paging too. Neither 32 GiB nor CRIU was timed.

**The new flush.** Each step waited until no page of the whole space was busy, and looked at every region to find that out. It now looks only at the pages that it passes, so a frozen job can be flushed by up to four threads.
By itself, in a lightly optimised build with a job of 2 GiB, that took the pause from 0.46 to 0.55 s to 0.36 to 0.49 s, in two alternate runs of three moves. We had expected the first flush to gain as well, and it did not clearly.

**The interval** is 64 times the whole command, and at least ten minutes. So a job loses at most 1.6% even if it stood still for all of that. The job of 1 GiB loses 0.1% at most. These follow from the table, and no long job was timed.

**After a kill,** the death was reported in 0.05 s. The job had a node 8.7 s after it, which is the wait for a node that may only be cut off, and ran 0.1 s later with 1 GiB and 0.5 s later with 8 GiB.

## The simulator

1,500 seeds took 71,584 checkpoints, and resumed 1,970 jobs after a fence and 11,354 after a suspension. They found that `inspect` would have listed kept layouts.
All eight bugs of `scripts/plant-bugs checkpoints` were caught, planted behind a switch in one build. Seven took under 20 seeds. The incoming node that still wants dropped pages took 1,418, which is more than the tests run.
The script itself has since been run, and caught all eight. It also caught the older one in an inheritance.

## The real jobs at full size

`sk-bench survival` on `e836517`, at a cache of 25%, with a move or a checkpoint every second. The host's load was 60 to 170, so the times mean little. No run gave a wrong answer, and none of 1,921 moves was refused.

| Group | Runs with moves | Undisturbed runs with checkpoints | Killed | Resumed |
|---|---|---|---|---|
| Mix, all nine | 14, all right | 14, all right | 12 | 11 |
| Everyday, all five | 5, all right | 7. PostgreSQL's did not end in 600 s, so it was never killed | 4 | 3 |
| Hard: `network`, `build`, `phrases`, `reports` | 5. The last two jobs did not end in 600 s, and were never killed | 4, all right | 3 | 3 |

Five more runs were stopped to free their CPUs, and `align` and `join` were not reached.
The three that ran out of time shared eight CPUs with two other racks, which was our mistake: such jobs are 10 to 25 times slower than native even on CPUs of their own. They have not been repeated.

**Why two began again.** SQLite was killed at 0.0 s, before any checkpoint. Spark was killed while it started, with a checkpoint that was a second old.
Of twelve more kills in a smaller Spark job's first 16 s, those at 9 and 10 s found its checkpoint void. `strace` shows that its JVM makes four datagram sockets as it starts, and each of those voids a checkpoint. That is the likely cause, and the rule stays.

In three of those twelve, the node was started again at once on the same host, and one or two tries found a port taken, probably by the dying original. The three tries take under a second, so a pause between them would be safer.

**32 GiB,** on the same busy host: three moves paused the job for 6.7, 3.8 and 3.7 s, against a target of 5 s. Rebuilding took 0.7 to 0.9 s of that, and the flush before the pause 24 to 34 s. Debian's CRIU does not start on this kernel.

**At the default interval,** a job of 1 GiB had two checkpoints in 20 minutes, with pauses of 0.24 and 0.09 s.

**A suspended job** left no process or cache on its node. The monitor grew by 2.4 MiB with the first of four, and then by 176, 84 and 44 KiB.

**A test that was not kept.** To have a job exit before a move freezes it, we froze all storage nodes. Once in 15 runs the job then did not exit, probably because the move's first look at it had frozen it and waited for them. The manager's tests have that case.
