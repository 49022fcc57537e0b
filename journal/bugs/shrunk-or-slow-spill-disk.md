# A full or slow spill disk cost more than its node's loss

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Another program filled the disk of one of two memory nodes. An admitted job waited for 30 s and was killed for lack of room, though it would have outlived that node's crash.

**Cause.** A full node only gives groups to nodes that do not have them yet, and here there was none. A disk counted as failed only after an error or a call of over 5 s, so one that is slow at every call could starve a write in the same way.

**Fix.** A node that has refused one write for 10 s, while it has pages to spill and no other node is full, blames its disk and leaves its groups as a failed one does. A slow disk is tried again after 30 s,
and so is a full one, if it then has its room back or holds no group's pages.

**Tests.** `a_full_disk_costs_a_job_no_more_than_the_loss_of_its_node_and_serves_again_once_it_has_room`, `a_node_may_blame_its_disk_only_for_a_write_that_it_still_refuses_while_the_others_have_room`.

**Cost.** Writers stall for 10 to 12 s first. With two nodes, pages then have one copy and new jobs wait until the disk has room.

**Later.** A disk of 1 MB/s starves no write for that long, and [has a rule of its own](crawling-spill-disk.md).
