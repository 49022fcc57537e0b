# Suspending and moving jobs: the rack's side

**The problem.** Patching a compute node meant waiting for its longest job, and no job could make way for another. Yet a job's memory and files already live elsewhere.
This page is about who owns a job's pages, `/tmp` and right to run while it changes nodes. The options were weighed by reading the code, and only the chosen ones were built.

## Suspending in place

| Question | Options | Chosen |
|---|---|---|
| When does a job on several nodes give up its CPUs? | As each node obeys, or when all have | When all have. Otherwise one refusal leaves half a job waiting for room |
| Flush and then evict, or the reverse? | A flush reads and hashes every cached page, and so does an eviction | Evict first. The strict flush then sees only what could not leave |
| How to evict everything? | A new aim for the sweep, or a small limit | The limit, lowered by halves, since batches shrink with it |
| How to flush shared objects? | Only the pages that our records call cached, or whole objects | Whole objects, through the queue that holes use. Records say only what is charged, and not what the kernel has |
| `cancel` | Thaw for `SIGTERM`, or kill | Kill. Its CPUs may be another job's |

**What failed.** A job that was suspended within milliseconds of its start was refused after 10 s. Its first process had been frozen before it had installed its filter, and so could not be paged. Processes are now paged before the freeze as well.

## Moving

The plan was a durable checkpoint first: kept spaces that outlive a fence, a takeover of those, a record in the names group, and a new attempt for each move.
A move needs none of that, because its original is alive and frozen until the end.

| Question | The plan | Chosen, and why |
|---|---|---|
| Pages | One key, whose writer changes. A rehearsal may only read | A copy of the tables under a new key, with shared frames. A rehearsal writes to the job's memory and may have to evict, which needs a writer. Fences, `Close` and repair stay as they were. Tables are held twice during a move, and the pages count twice |
| `/tmp` | A saved copy in the names group | The folder itself, with two claims and a seal. Nothing is copied, and there is no bound on its size. Its draft ends, so its names are slower afterwards |
| The attempt | A new one, which replays the old log | The same. Its log, its record and its count of restarts go on. A stay's number fences the few messages that could outlast a return to the same node |
| Switch, claim and begin | Three steps, with a way back if the target dies between them | One entry. A target that dies before it has cost nothing, and one that dies after it is any job's node |
| Telling the old node | An order | It asks. Orders are derived from the state, and would vanish when the job ends or moves again |
| Several targets | Up to three for one freeze | One. The job runs between tries |

Placement already hashed only the lower 16 bits of an attempt's number, so a stay's number fits in the upper half, and no read changes its format.

**Standby checkpoints** can use the same two operations. `Inherit` into a key that no node owns would keep pages, if it is ordered among the job's own changes. They do need a copy of `/tmp` and the record with its voids, since the job goes on.

**What failed.** `tac` keeps a removed file open, and the target's kernel opens by number only what it knows. The target now gives each such file a name in the root of its mount, which only root can enter, for as long as it rebuilds.
It also has its hold confirmed before the switch. Holds travel in heartbeats, so the old node's release could otherwise arrive first.
`Inherit` was first put among the other edits, whose encoding is positional. The saved examples caught that.

**Planted bugs.** The first, an `Inherit` that is applied again when it is repeated, was not caught in 400 seeds. The heir has changed nothing by then, so it is probably harmless. `scripts/plant-bugs` has one that an incoming node skips.

## The pause

`sk-bench pause --moves 4`: a job of 1 GiB with a cache of 25%, which changes every page again and again, and times its own longest standstill. The whole rack had two CPUs of a machine with a load of over 100, and a lightly optimised build.

| | Seconds |
|---|---|
| The job's pause | 0.61, 0.47, 0.54, 0.60 |
| The command, which also flushes while the job runs | 2.7, 1.6, 2.3, 1.8 |
| Writing its memory to `/rack` and reading it back | 15.1 |

The aim was 0.5 s, so three of four missed it. No quiet machine, larger job or CRIU was timed, and neither was a move without the first flush. That flush cannot help this job.

## Not done

- A suspension did not free the node. That came with [checkpoints](standby-checkpoints.md).
- Locks in `/rack` and named sockets in `/tmp` keep a job where it is. Binding a socket again replaces its name, which would harm the original if the move then failed.
