# Repair and full disks got in each other's way

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** Repair chose the same full disk in every pass. After one loss, or a drain, it filled all other disks. One unreadable chunk, or a short pause, kept an added node empty. A damaged copy on a full disk was never mended. Deleting two small files of every five freed no room.

**Cause.** A pass tried one disk for each chunk, and could take all room. Rebalancing ran once for each map, and only while no chunk was short. A new copy needed room beside the damaged one. Packs were compacted only when half empty.

**Fix.** Repair goes on to the next disk in the same pass. It leaves a sixteenth of each disk free while a chunk's third copy is only away, and `drain` refuses if the files would not fit. Rebalancing goes on beside failing repair, and is repeated if it left chunks out. A copy may always replace a damaged one. A nearly full disk compacts packs of which a sixteenth is dead.

**Test.** `repair_leaves_writers_room_while_a_node_is_away`, `a_drain_is_refused_if_the_files_do_not_fit_elsewhere`, `a_chunk_that_is_lost_keeps_no_others_from_moving`, and the unit test `a_full_disk_mends_a_damaged_copy_and_compacts_packs_that_are_mostly_in_use`, which was not run without the fix. The choice of the next disk and the repeated pass were checked only by the scripts that showed them.

**Cost.** On a rack that has lost a node and is nearly full, more chunks stay at two copies. `status` reports them.

**A wrong test.** `repair_leaves_writers_room_while_a_node_is_away` first waited until three disks of 48 MiB held 134 MiB, which needs two of them to reach the ceiling of 45 exactly. In 8 of 24 runs on crowded CPUs they held 133.
It now waits for 44 on each, which a reader who had not written the change judged as strict.

The product was right. The test's buffer is not aligned, so a mebibyte spans 257 pages, and the kernel sends it as two writes. On so small a rack each is committed by itself, so a file is a large chunk and a tiny one, and each is placed by itself.
A disk that gets more tiny chunks than large ones is a few kilobytes past 44 MiB after its 44th large one, and the 45th would pass the ceiling. With an aligned buffer, 12 disks of 12 stopped at exactly 45 MiB.
With one that began 1,000 bytes into a page, every large chunk was 1,000 bytes short, and 2 disks of 12 stopped at 44 MiB and 8,000 bytes. Repair stops only when the next chunk does not fit, so 44 is always reached.
