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

## Each step on a substitute node had an empty `/tmp`

**How it showed.** A job's second node died before its first step. Two steps each added a line to a file in `/tmp`, and on the node that took its place the second counted one.

**Cause.** The job had no sandbox on a node that it did not hold, so each step there was a child job.

**Fix.** The job's first node keeps a *lineup*: the nodes that steps take, in order. A step that passes over a failed node changes it, and a node from outside the job that enters it, a *stand-in*, gets a sandbox.
Later steps follow the lineup, also once the failed node is back. If a stand-in fails too, the job ends as `NODE_FAIL` when a step needs it.

The first fix only mapped failed nodes to stand-ins. An independent test, by a model, then got an empty `/tmp` from a step that named the returned node, and from a narrow step that had used another of the job's own.

| Also considered | Why not |
|---|---|
| End the job, as Slurm does | A job with `--no-requeue` that the last release completed would fail |
| Hand the failed node's share to the stand-in, in the managers' log | A node that is only out of reach still has its sandbox, so the share is not free. As a child, the stand-in borrows it when it is |

**Tests.** `a_node_that_stands_in_for_a_failed_one_keeps_its_place_and_its_files`, `steps_that_did_without_a_node_keep_their_places_when_it_returns`.

**Cost.** The stand-in's memory stays reserved until the job ends, and each step of a job on several nodes asks its first node one more question.

## What remains

A step that asks for a node outside its job is still a child job. Two overlapping ones each reserve the job's `--mem`, and the managers see no deadlock while one of them runs. [Failing the second](overlapping-steps-waited.md) did more harm.

## What held

Cuts between a job's nodes before, during and between steps. `recover --without`, and managers with empty disks. 40 s with no manager. Preemption and suspension around the first step.
Drains and a node's death under a suspended job. An upgrade from 0.4.0 under a running job. Steps that overlap a write beyond a quota. Another user's attempts to enter a sandbox.
