# A store was undone by a `write` that came before it

**How it showed.** One thread waited until it saw another's `pwrite` in a mapping of a `/rack` file, and stored over it. Now and then the file ended up with the `pwrite`'s bytes.

**Cause.** FUSE copies a `write` into the page, and sends the request afterwards. A write-back of the store could reach us first. Or the page could be dropped and read again in between, without the bytes.

**Fix.** A write takes its bytes from the twin of any page whose write-back has overtaken it (`inode/twins.rs`). An unlock or a `sync` drops a mapped file's pages under the inode's lock, when no copy is ahead of its request (`kernel_cache.rs`).

**Tests.** `a_store_over_a_write_is_kept_if_it_is_written_back_first`, `a_store_over_a_write_is_kept_while_the_files_pages_are_dropped`.

**Cost.** A touch for each such drop.

**Left.** We tried the same for eviction. A long `write` then waited for room while the evictor waited for its lock, and 1.5 s of work had not ended in 20.
Nor can another drop wait for ever, since the `write` may be stuck, or its node's `fsync` for another node that waits for the drop. So [a narrow exception](../../docs/status.md#known-defects) remains.
So does the loss of a `write` that was seen, if the kernel itself kills its thread while the request is queued; other kills are held back until the `write` is over.
The kernel's write-back cache would cure both, but then it ignores other nodes' sizes and hides where an append goes. Direct I/O would too, but it corrupts reads into paged memory.
