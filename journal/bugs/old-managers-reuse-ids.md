# Job ids and epochs went back when all managers had old disks

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** All three managers were restored from a backup. The next job got the id of an earlier one, and replaced its log.

**Cause.** A census finds only what some member still knows.

**Fix.** The managers' leader tells the names group its highest job id and epoch whenever they change, and hears the highest that was ever said. Only committed numbers are told,
so a higher one proves that the log has gone back. The state machine makes that comparison itself, so a deposed leader's late answer does no harm. It then begins an era, as [new managers](new-managers-reuse-ids.md) do.

The first leader after a start counts no storage node as ready until it has compared, and holds a submission back for up to a second.

**Tests.** `job_ids_and_epochs_do_not_go_back_when_all_managers_are_given_old_disks`, `numbers_leap_once_if_the_storage_nodes_know_higher_ones_and_not_otherwise`.

**Cost.** Both disk formats are 6. While jobs are submitted, the names group makes up to 20 more commits a second. If all managers restart while the storage nodes are down, each submission takes a second longer.

**Not covered.** Those jobs are accepted unchecked, since the managers must work without the storage nodes. Nor is a loss noticed if the lost part of the log raised neither number.
