# The queue could not express four things that users ask for

**Found by.** An independent test of the queue and of Slurm's commands, by a model, and a reading of Slurm 24.05's manual.

**How it showed.** A queued job with `-w a,b` ran on a node that had been added since. An `--exclusive` job shared the larger of its two nodes. `-N 2-4` always got two nodes. `scontrol hold` on a queued `srun` that Ctrl-Z had stopped was lifted by `bg`.

**Cause.** The submitting command turned the options into one required node, a list of excluded ones, and one number of nodes and of CPUs, from the rack as it was then. A job had one hold, which a stopped `srun` used itself.

**Fix.** The spec keeps the list, the flag and the range, beside the least size that would do. Each start gives the job a layout: its tasks, CPUs and memory. A range is tried from its top down without claiming anything, so it never delays its own start or keeps room from others. A job grows only within its user's limits.
A requeued job is laid out anew, unless it has a checkpoint, whose processes have sized themselves already. A stopped command has a hold of its own. Until the rack is at version 15, commands settle the options as before.

**Not taken.** Choosing the number of nodes at submission, from those that are free, would repeat the bug. A list of ready layouts in the spec would outgrow its 17K for `-N 1-1000`. Asking for the largest node's CPUs, as before, leaves an exclusive job waiting beside idle small nodes.

**Test.** `a_job_keeps_to_its_listed_nodes_when_one_is_added`, `an_exclusive_job_has_all_of_its_larger_node`, `a_hold_outlasts_the_continuation_of_a_stopped_srun` and `a_range_of_nodes_gets_the_most_that_are_free`, which fail with 0.4.0, and the manager's `tests/layouts.rs`.

**Cost.** A pass tries a waiting range once for each of its counts that does not exceed the nodes with a free CPU.
An exclusive job that moves or resumes on a larger node takes all of that, even beyond its user's limit.

## What an independent test found

| How it showed | Cause | Fix |
|---|---|---|
| `srun -N 1-2` held two nodes and ran tasks on one. `srun -N 1 -w a,b` ran its task on `a`, though its job had `b` | `srun` planned its step before its job had nodes | The step takes the tasks and nodes that the job got |
| An exclusive job waited for ever if its real nodes exceeded a limit, or the rack's memory | Admission took every node to be as small as the first | The manager stores the job's size on the smallest nodes that it could have |
| One that fitted its limit only as 4 + 8 CPUs waited for ever, or was refused | A node was passed over if all the job's nodes could not be that large | Such a job takes the smallest nodes |

The tests are `the_tasks_of_an_srun_that_starts_a_job_run_on_the_nodes_that_the_job_got`, `an_exclusive_job_is_refused_if_its_smallest_nodes_exceed_a_limit_or_the_racks_memory` and `an_exclusive_job_starts_if_some_choice_of_nodes_is_within_its_users_limit`.
