# A full memory node ended the wrong job

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job within its `--mem` scattered its pages, and after one node's loss its records left the survivors no frames. A dense bystander was killed for lack of room.
Another job freed most of each region, whose records stayed; that one was cured earlier, by compacting them.

**Cause.** Records cannot spill and were charged to nobody. A node that stayed full ended whichever job had waited for the grace time.

**Fix.** The census adds up each job's pages and records, layouts included. A node that stays full ends the job that is furthest over [its share](../../docs/internals/memory.md#when-there-is-no-room-at-all),
after a third of the grace time if it is far over. That job is told at once even if it writes nothing, with the figures. While records alone fill a node, changes that would add more are refused as writes are.

**Tests.** `a_full_node_ends_the_idle_job_that_is_over_its_share_and_the_one_that_waits_only_if_none_is`, `a_job_whose_tables_fill_a_node_is_ended_and_the_one_that_waits_is_not`,
`records_are_small_however_few_pages_a_region_has_or_is_left_with`.

**Cost.** A job within its `--mem` can still be the one that ends: with a disk 17 times its nodes' DRAM, one with 70,000 lone pages was, after a node's loss. Other jobs' writes to that node still wait for up to 10 s first, or for the grace time if no job is far over. The protocol has changed.
