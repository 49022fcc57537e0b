# The queue could not express four things that users ask for

**Found by.** An independent test of the queue and of Slurm's commands, by a model, and a reading of Slurm 24.05's manual.

**How it showed.** A queued job with `-w a,b` ran on a node that had been added since. An `--exclusive` job shared the larger of its two nodes. `-N 2-4` always got two nodes. `scontrol hold` on a queued `srun` that Ctrl-Z had stopped was lifted by `bg`.

**Cause.** The submitting command turned the options into one required node, a list of excluded ones, and one number of nodes and of CPUs, from the rack as it was then. A job had one hold, which a stopped `srun` used itself.

**Fix.** The spec keeps the list, the flag and the range, beside the least size that would do. Each start gives the job a layout: its tasks, CPUs and memory. A range is tried from its top down without claiming anything, so it never delays its own start or keeps room from others. A job grows only within its user's limits.
A requeued job is laid out anew, unless it has a checkpoint, whose processes have sized themselves already. A stopped command has a hold of its own. Until the rack is at version 15, commands settle the options as before.

**Not taken.** Choosing the number of nodes at submission, from those that are free, would repeat the bug. A list of ready layouts in the spec would outgrow its 17K for `-N 1-1000`. Asking for the largest node's CPUs, as before, leaves an exclusive job waiting beside idle small nodes.

**Test.** `a_job_keeps_to_its_listed_nodes_when_one_is_added`, `an_exclusive_job_has_all_of_its_larger_node`, `a_hold_outlasts_the_continuation_of_a_stopped_srun` and `a_range_of_nodes_gets_the_most_that_are_free`, which fail with 0.4.0, and the manager's `tests/layouts.rs`.

**Cost.** A pass tries a waiting range once for each of its counts that does not exceed the nodes with a free CPU. An exclusive job is refused at submission only if it would exceed a limit with every node as small as the smallest. One that exceeds it only on its real nodes waits.
