# What one sandbox on each node missed

**Found by.** An independent test of [sandboxes](../one-sandbox-on-each-node.md), by a model.

## Output went through a link into `/tmp`

**How it showed.** From a login machine, `srun -N2 -o link/out.%t`, with a link to `/tmp`, succeeded and left no output. Release 0.4.0 had refused it, though only on the second node.

**Cause.** Only a child job checked that its open output file would outlast it. A sandbox does not, since a later step can read the file. But a job that `srun` starts has no later step.

**Fix.** Such a step checks every output file, on every node. A batch job's steps may still write to `/tmp`.

**Test.** `srun_outside_a_job_does_not_write_its_output_through_a_link_to_tmp`.

## A task that had dropped root's rights could start no step

**How it showed.** In root's job, `srun setpriv --reuid 2001 srun id` worked on the first node. On the others it gave "no job 1 of yours runs on this node".

**Cause.** A caller of another uid was let in only from the job's own attempt, and a sandbox is another attempt.

**Fix.** The first node also knows its sandboxes, and a sandbox itself. A second sandbox asks the managers whether the caller is a part of the same job, and root's. Without that last check the step would knock there for ever.

**Test.** `a_task_that_has_dropped_roots_rights_starts_a_step_on_all_its_jobs_nodes`.

**Cost.** Such a step waits for the managers, if it leads from one sandbox to another.

## What remains

A step on a node that its job does not hold is still a child job. No fix was tried for either result:

- Two overlapping ones each reserve the job's `--mem`. The managers see no deadlock while one of them runs.
- A node that stands in for a failed one gives each step an empty `/tmp`. Ending the job instead would break the promise that a step uses another node. A cure must hand the failed node's share, and its sandbox, to the substitute.

## What held

Cuts between a job's nodes before, during and between steps. `recover --without`, and managers with empty disks. 40 s with no manager. Preemption and suspension around the first step.
Drains and a node's death under a suspended job. An upgrade from 0.4.0 under a running job. Steps that overlap a write beyond a quota. Another user's attempts to enter a sandbox.
