# One sandbox for a job on each of its nodes

**The problem.** `srun` ran a step's tasks on each other node as a child job. An independent test, by a model, found [five faults](bugs/each-step-is-a-job.md) with that one cause: what belongs to a job on a node
(`/tmp`, `/dev/shm`, `--mem`, `--cache`, the leave to run) belonged to a step. Under Slurm a job has these for its whole life, and steps come and go inside them.

Only the chosen design was built. The others were judged by reading the code, so there are no timings here.

## What a sandbox is

| Option | Verdict |
|---|---|
| The job's own attempt, running on several nodes | Address spaces, `/tmp`, orders, fences and suspension all know an attempt by one node. Each would need a second key, in stored types of three services |
| **A child job with no program, one for each node** | Chosen. Children already end with their parent, are suspended with it, hold up its next attempt until their node is fenced (invariants 3 and 18), and borrow its memory (7). The managers gain one field and one rule of admission |
| A child job for each step, sharing one `/tmp` | Cures one fault of the five |

The price is a job id for each sandbox. Listings leave sandboxes out, so users see only gaps in their ids.

## Who opens it, and when

| Option | Verdict |
|---|---|
| The first `srun` that needs it | That step needs the managers, which breaks J4. A process of the job's would also have to keep the sandbox alive |
| The managers, as they apply the job's start | This was the plan, until it met the job ids: each must be announced to the storage nodes first, so that none is given twice after `recover`. Applying an entry cannot do that |
| **The monitor of the job's first node, before the job's program starts** | Chosen. It is an ordinary submission, and the job has needed the managers until that moment anyway. The job waits for its sandboxes for at most 5 s |

A sandbox gets the managers' leave at once, but takes a shim and a pid 1 only when the first step enters. So a job that runs no step pays nothing on its other nodes, and the step can bring the container image, which the managers do not know for an attached job.

## How a step gets in

| Option | Verdict |
|---|---|
| A server as the sandbox's first process, which forks the tasks | A task can also start a step on the job's *first* node, which has no such server |
| **As a visitor, like `srun --jobid`** | Chosen. One way serves every node |
| Retry the whole request if its link breaks | The tasks could run twice. So the node first says that it takes the step, and only then gets the program. A link that breaks after that ends the job |

A plain visitor was not enough, in four ways that a child job had hidden:

- **Signals.** Telling the sandbox's pid 1 to signal everything would reach a task once for each overlapping step, and would circle for ever if a step led back to the first node. So each part has a parent of its own, `sk-step`, which is a subreaper.
  A relayed signal goes to its descendants alone, and pid 1's own signals leave those out. A first version also left them out of `scancel ID.STEP`, and so missed a step that a task had started. The new test of signals found that, and then that the shim sees other pids than pid 1 does, so a keeper cannot be known by its parent's pid.
- **Leftovers.** A daemon that holds the step's output would keep it open for ever. `sk-step` kills what is left, as Slurm does. If the job is terminating, it waits instead.
- **CPU time.** A visitor's parent is outside the job, so its time is lost. `sk-step` is made an orphan, so pid 1 reaps it.
- **Files.** A step's end is reported only once its writes are published, as a job's is. A fenced node therefore reports none.

## When a node dies

| Option | Verdict |
|---|---|
| End the job at once, as Slurm does | It kills jobs that had nothing on the node, or had finished with it |
| Always open another sandbox | The next step silently finds an empty `/tmp`, which is the bug again |
| Let the managers record which sandboxes were entered | A step would need them, or they could miss an entry |
| **Record it on the job's first node** | Chosen. A step names its sandbox there before it runs anything. One that nobody had entered is replaced. Otherwise the job ends as `NODE_FAIL`, but only when a step needs that node |

The same record numbers the steps, so a step that a task starts needs no manager either. It is only in memory, since such a job never moves.
A sandbox that ends in any other way, as by outgrowing `--mem`, ends its job at once with the same state.

## What stays as it was

- **A step on a node that its job does not hold,** unless that [stands in for a failed one](bugs/what-sandboxes-missed.md), is still a child job, with a `/tmp` and a reservation of its own, and it needs the managers. Slurm refuses such a step. A sandbox there would keep memory and CPUs that the job never asked for until its end, and keep a one-node job from moving.
- **A job that began before the rack had version 15** takes that path for all its steps. One variable, set at its start, says which kind it is.

## Room for what comes next

`salloc` is a job whose first node has a sandbox too, and whose steps come from outside. `sk-step` sees each part's whole tree and its end, which is what a line in `sacct` needs.
Open MPI starts its daemons with one `srun`, and they find the job's `/tmp` and `/dev/shm` on each node.
