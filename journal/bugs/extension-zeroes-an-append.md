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

**What is left.** The zeroing can still meet the page if, between our answer to a truncation and that thread's next step in the kernel, 20 ms pass, and the page is dropped, read again and stored to.

**Test.** `extending_a_mapped_file_zeroes_no_append_whose_size_the_kernel_has_yet_to_learn`.

**Cost.** A `fallocate` that extends a file which is open for reading and writing sends the kernel one notice.
