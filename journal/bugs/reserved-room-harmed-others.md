# Reserved room harmed others, and was not always there

**Found by.** Independent tests of files and of the operator's tools, and a checker of clients' records, all by models.

| How it showed | Cause | Fix |
|---|---|---|
| With 4 KiB reserved on a rack that was 77% full, a storage node's restart gave every writer `ENOSPC` | Chunk stores knew nothing of reservations. To allow for copies that were not counted yet, each commit was checked as if all chunks had three copies on the disks that were up | Each disk holds its share of the reserved room itself, so a commit need not guess. While a disk is down and three copies do not fit, room is kept for two |
| Writers that kept being refused starved a reserved write for 30 s | Their chunks lay in the reserved room until they were swept | Only chunks of files with reservations may enter it. Their ids show that |
| A reserved write to `/tmp` failed now and then | Two copies were spread over three disks, and a slow disk adds a third | Every reservation counts three copies. With three disks, each holds all of it |
| A rack on one host promised three times its room | Each node reported all of a shared file system | Each reports its share |
| `drain` took a node whose reserved room fitted nowhere | It goes by the nodes' used bytes | Those include their holds |
| A refused `fallocate` dropped everybody's checkpoints | It asked for room as a writer that has met full disks does | It names its demand, and checkpoints give way only if it then fits |
| An upgrade emptied synced files | [The last fix](reserved-room-was-stranded.md), which was never released, made a limit stricter for old log entries too. A replay then refused commits that had been confirmed | The old limit is frozen in a file of its own, and holds until version 16 |

`FreeRoom` is the one value that says whether a demand fits, must wait or never can, what `df` leaves out, and what each disk holds.

**Not chosen.**

| Way | Why not |
|---|---|
| Count each chunk's missing third copy against the disks that lack it | The catalog cannot tell a copy on its way from one that was lost, so replacing a disk would give `ENOSPC` until repair was done |
| Hold all of a reservation on three named disks | A large one would close those disks to other writers, and need no levelling only while it fitted on three |
| Drop third copies when a reserved write needs their room | It trades another file's safety for room |

**Tests.** `all_reserved_room_can_be_written_wherever_chunks_are_placed` and `a_small_reservation_costs_others_one_chunk_a_disk_at_most_even_while_a_disk_is_down` draw disks, domains and placements. `the_limits_of_version_15_stay_as_they_were` guards the old rule.
On racks: `a_small_reservation_leaves_others_their_room_while_a_storage_node_is_down`, `chunks_that_no_file_has_yet_cannot_take_reserved_room`, `storage_nodes_that_share_a_file_system_do_not_each_promise_all_of_it`,
`a_drain_is_refused_if_the_reserved_room_does_not_fit_elsewhere` and `a_checkpoint_gives_way_to_a_reservation_only_if_that_then_fits`.

**Cost.** A reservation in `/tmp` takes half as much room again. On one host, `df` shows a third of what it did. While room is reserved and changing, the leader sends each disk up to four small requests a second.

**Still open.** A mapping whose stores are scattered spends the room of whole pages, so a table's second column can find none (`a_mapped_tables_second_column_has_reserved_room_too`). Exact ranges would take more memory than the data.
Keeping such pages reserved would count them twice for good, since nothing shows when their last byte has been stored.
