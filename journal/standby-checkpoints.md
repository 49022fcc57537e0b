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
