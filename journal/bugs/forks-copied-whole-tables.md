# A fork that changed one page copied its region's whole table

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** 400 forks each changed one page in each of 64 regions, within `--mem`. Their tables took 57M of a memory node's 64M, so the job was killed, and other jobs' writes first waited for 10 s.

**Cause.** A table was an array of 2 KiB, copied at the first change. A job is charged 8 KiB for it, of a reservation that may be eight times the DRAM, and tables cannot spill.

**Fix.** A table is eight chunks, which copies share until they change one. Repair shares them again as it installs tables. If records do leave no room for a write, and one job that is far over its share
has half the DRAM in them, it is ended after a second: no spilling can help it.

**Tests.** `forks_that_each_change_a_page_of_every_region_have_room_for_their_tables_also_after_repair`, `a_full_node_ends_the_idle_job_that_is_over_its_share_and_the_one_that_waits_only_if_none_is`.

**Cost.** One more pointer to follow in a read, and a byte more for each page.

**Still open.** A lone page takes 800 bytes for the 12 KiB that it is charged, which fits beside the usual disk of seven times the DRAM but not one of over ten. Forks that discard a page in every chunk still copy whole tables.
`a_job_within_its_reservation_has_room_for_its_page_tables` shows that, and is expected to fail. Admitting only what fits in the worst case would halve what a rack holds for every ordinary job, and charging
a job more for tables would kill sparse jobs that run today. A cure needs tables that spill, and so changes that wait for the disk.
