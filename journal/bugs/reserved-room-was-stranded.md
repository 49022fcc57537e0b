# A write to reserved room got `ENOSPC`

**Found by.** `reserved_room_in_tmp_is_there_after_others_have_filled_the_rack`, which failed once in a run of the whole suite. A script of the same steps failed in 7 of 24 runs, eight at a time.

**How it showed.** After 30 s of retries the write failed, with two disks full and room on the third.

**Cause.** Reservations were checked against the sum of the disks' free bytes, and not all of that sum can be used. We first suspected [kept files](../keeping-tmp-on-its-node.md), wrongly.

| Unusable room | Example | Fix |
|---|---|---|
| What is left on one disk when the others are full. A chunk needs two disks, and a hash chooses them | Each of three disks has room for four copies, and six chunks of `/tmp` need all twelve. If four chunks choose the same pair, the other two have only one disk | While writers meet full disks and room is reserved, repair moves copies to the emptiest disk (`names/levelling.rs`) |
| Each disk's last bytes, which are too few for a chunk | Three disks with 7 MiB free take nine copies of 2 MiB, where 10 MiB in `/tmp` need ten | Others' commits and new reservations leave one largest chunk free on each disk. That is also the room that a move needs |
| A large disk's excess, since it takes only one copy of each chunk | With 100, 10 and 10 MiB free, 20 MiB could be reserved in `/rack`. The first 10 filled both small disks | No more can be reserved than the other failure domains have room for |

A reservation that took the last free room also lacked its 32nd for small overwrites, which it must now find too.
The metadata service knows only of committed chunks, so a file with reserved room stores its batches in order once one has been refused.

**Not chosen.** Slack alone: the imbalance grows with the square root of the number of chunks, and with whatever a disk's absence has left. Counting a file in `/tmp` at three copies: that mends racks of three equal disks only.
Placing chunks by free room: every writer would need each disk's present figure, and parallel writers would all choose the same disks.

**Tests.** An earlier form of `reserved_room_can_be_written_though_all_that_is_left_of_it_is_on_one_disk` failed in 6 of 6 runs before. `all_reserved_room_can_be_written_wherever_chunks_are_placed` draws disks' sizes and placements, and fails without any one of the three fixes.
The script then passed in 32 of 32 runs, with 10 to 60 MiB on three and five disks.

**Cost.** While any room is reserved, other writers get `ENOSPC` 4 MiB sooner on each disk. `df` does not show that.

**Later.** [Disks now hold the room](reserved-room-harmed-others.md), for three copies in `/tmp` too. Levelling is needed only with four disks or more.
