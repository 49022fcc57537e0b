# One very slow spill disk slowed every job that wrote

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With one disk of three at 1 MB/s, two jobs stalled for 2 s at a time for as long as it lasted, and `status` showed nothing. That node's crash would have cost them one stall.

**Cause.** A disk was given up only after a call of over 5 s, or a write that was refused for 10. This one did neither.

**Fix.** Each write may take 0.1 s, and 1 s for every 2 MiB. What writes take beyond that adds up, by 1 s at most for each, and faster ones pay it back. At 12 s, if jobs' writes are waiting, the disk counts as failed for 30 s.
It rests for twice as long each time, up to five minutes. A node gives its disk up this way only while all pages have both copies and the others have room, so disks that are slow together stay in service.

**Tests.** `a_disk_of_a_megabyte_a_second_is_taken_out_of_service_though_it_starves_no_write`, `only_many_slow_writes_make_a_disk_lag`, `a_disk_that_keeps_being_slow_rests_for_longer_each_time`.

**Cost.** Writers are slow for 6 to 12 s first, and again after each rest if the disk still is. With two nodes, pages have one copy during a rest, and new jobs wait. A restart ends the rest.

**Not caught.** A disk of over about 5 MiB/s, or one that is given only lone pages and takes under 0.1 s for each. A sound disk that is shared with other work can be as slow as that.
