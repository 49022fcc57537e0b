# A short stall of a shared disk stopped all writes for half a minute

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Three memory nodes' disks stopped for 7 s, as one that they share would. Jobs that wrote stood still until 37 s had passed, and came within seconds of being killed for lack of room. With a shorter grace time they were.

**Cause.** A disk that had been late was given no pages for 30 s after it answered. That is meant to keep its node out of service, but a node with a last copy stays in, and then refused every write.

**Fix.** A disk takes pages whenever it answers. Its rest ends at once if another node is full or has a failed disk too, or if no other has pages.

**Tests.** `disks_that_all_stop_for_some_seconds_take_writes_as_soon_as_they_answer_again`, `a_disk_that_is_needed_ends_its_rest_but_only_once_it_has_answered`.

**Cost.** While the rack is short of room, a disk that is often late comes back each time, and stalls writers for 5 s again.
