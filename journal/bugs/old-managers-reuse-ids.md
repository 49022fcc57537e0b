# Job ids and epochs went back when all managers had old disks

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** All three managers were restored from a backup. The next job got the id of an earlier one, and replaced its log.

**Cause.** A census finds only what some member still knows.

**Fix.** The managers' leader tells the names group its highest job id and epoch whenever they change, and hears the highest that was ever said. Only committed numbers are told,
so a higher one proves that the log has gone back. The state machine makes that comparison itself, so a deposed leader's late answer does no harm. It then begins an era, as [new managers](new-managers-reuse-ids.md) do.

Each replica compares after its start, and until then counts no storage node as ready, and holds a submission back for up to a second. The managers must work without the storage nodes,
so the job is accepted then, but its id skips to the clock's microseconds. At first it got the next id, which could be an earlier job's. A leap by a fixed amount would not do, since the lost part may have made the same one.

Heartbeats name their node's epoch, and one that is higher than the log's has the same effect. Without that, nodes ignored the managers' views for good if the storage nodes had been down meanwhile.
A loss that raised neither number is [found by its marks](two-old-disks-lose-changes-unnoticed.md).

**Tests.** `job_ids_and_epochs_do_not_go_back_when_all_managers_are_given_old_disks`, `numbers_leap_once_if_the_storage_nodes_know_higher_ones_and_not_otherwise`,
`managers_with_old_disks_pass_the_views_that_only_memory_nodes_have_seen`, `managers_with_old_disks_give_no_id_again_while_the_storage_nodes_are_down`.

**Cost.** Both disk formats changed. While jobs are submitted, the names group makes up to 20 more commits a second. If all managers restart while the storage nodes are down, each submission takes a second longer,
and ids have 16 digits from then on.

**Not covered.** An id is given again if it was given while the storage nodes were down, and the managers then get old disks before any storage or compute node has heard of it. That job never ran, and is lost with the disks.
Everything that is left is then as if it had never been submitted. So the id could be kept from coming again only by skipping ids after every restart of the managers, or by having each submission wait for the storage nodes.
[Each submission now does wait](an-id-nobody-had-heard-of.md).
