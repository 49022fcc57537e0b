# A read that took a disk over a second never ended

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Three jobs scanned memory that had both its copies on disks of 1.5 MB/s. All were killed after 30 s, for pages "out of reach" on nodes that were answering.

**Cause.** A reader waits for a second at most, and then asks again for the same pages, up to 512. A node sends nothing until it has them all, so every answer came too late, and the repeats kept the disks busy.

**Fix.** Once a read has got nothing for a second, each round asks for a quarter as many pages. A round that brings some doubles that, and starts the grace time anew.

**Test.** `a_large_read_ends_though_no_disk_can_give_all_its_pages_in_a_second`. At first it read one region, and passed one run of two without the fix, probably because a node brought that back to DRAM. Now its pages are from far more regions than fit there, and it failed two runs of two.
The three jobs above, run once with the fix, were alive and still scanning after 200 s.

**Cost.** After an outage of over a second, a large read takes up to nine round trips more.

**Rejected.** Longer timeouts. The requests that were given up still lie ahead on the same connection, and a link that has been cut would be found later.
