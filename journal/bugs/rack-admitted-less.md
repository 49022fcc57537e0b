# Small memory nodes promised less than they used to

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Three nodes of 128M with 384M of disk had admitted 478M, and now 474M. Two jobs that had run together took turns.

**Cause.** The program was reckoned 2M larger, and a page's records 6 bytes, both rightly. The rest was rounding.

**Fix.** Two reserves were larger than they had to be. A node kept 4M free for the largest read and 4M for the largest write, but no cache moves more than a region at once. A message now has at most that, and the
reserves are 3M and 2M. Records are reckoned for the pages that a node promises, and no longer for its whole capacity.

**Tests.** `a_node_promises_no_less_than_it_used_to`, and `all_that_a_rack_admits_fits_without_one_node_and_can_still_be_overwritten_and_read`, which also watches the nodes' resident sizes.

**Cost.** The protocol's largest message has 512 pages, and had 1,024. A small node with a disk of over about eight times its DRAM still promises a little less than it did, for the larger records.
