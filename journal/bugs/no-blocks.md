# `tar -S` archived zeros

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A file in `/tmp` that its writer still had open showed its size and no blocks. GNU `tar -S` takes that for one hole, and archived zeros. A mapped file in `/rack` did the same.

**Cause.** Blocks count only the bytes that the kernel has sent us.

**Fix.** A regular file always shows a block. Tools then ask with `SEEK_DATA`, which collects the kernel's dirty pages first.

**Test.** `a_sparse_archive_has_the_bytes_that_only_the_kernel_has_seen`

**Cost.** `du` counts 512 bytes for an empty file.
