# Extending a mapped file zeroed another node's append

**Found by.** `two_nodes_that_grow_a_mapped_file_zero_none_of_each_others_bytes`, with several racks on two CPUs. At `0b8bd5f` its load lost synced records in 19 rounds of 24 there.

**How it showed.** A node had a file of 100 bytes mapped, and another appended 100. The first then wrote at 299, or called `ftruncate` for 300, and stored to its mapping. The appended bytes became zeros, and every call succeeded.

**Cause.** [Reads stop at the kernel's size](store-zeroes-an-append.md), since the kernel zeroes the rest of its last page when it extends a file. But what we kept was only a bound on that size.
When the inode's lock was taken for over 20 ms, another node's append was shown to the mapping without it. That raised the bound, and nothing raised the size. A trace of both nodes' FUSE requests showed a read of 1,600 bytes into a file that the kernel took to have 1,550.

**Fix.** `inode/kernel_size.rs` remembers the sizes that reads have passed. A `write` beyond one has that page dropped before it returns, while write-backs still end at the old size.
A truncation or `fallocate` zeroes only after our answer, so a notice first raises the size.

| Not chosen | Why |
|---|---|
| Keep reads to the old size until the kernel has the new one | The mapping would show zeros in place of a write whose `fsync` has returned |
| Take zeros beyond the old size for no store | A program's own store of a zero would be lost |

**The rest.** At first a truncation's notice covered only what reads had brought until our answer. The kernel zeroes whenever the truncating thread next runs, and by then the page could have been read again.
With that thread at `SCHED_IDLE`, on one CPU with eight processes that store to the page, another node's synced record became zeros in one round of ten.

Now the answer to a truncation never raises the size of a mapped file (`pinned_pages.rs`). The notice gives the whole new size, so `fuse_do_setattr` finds no change and zeroes nothing, however late it runs.
We do its other two duties ourselves. Starting the last page's write-back erases stores beyond the old end, and the pages at the end are dropped if they may be outdated.
An unmapped file is still left to the kernel, so its first mapping waits for the inode's lock, which shows that the truncation is over.

**Tests.** `extending_a_mapped_file_zeroes_no_append_whose_size_the_kernel_has_yet_to_learn`, `a_job_that_extends_a_mapped_file_keeps_its_pages_and_none_of_its_stores_beyond_the_end`.

**Cost.** Extending a mapped file sends the kernel a notice, and keeps its pages, which the kernel used to drop. The first mapping after a truncation takes a forced `setattr`.
