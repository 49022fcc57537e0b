# A store was undone by a `write` that came before it

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One thread waited until it saw another's `pwrite` in a mapping of a `/rack` file, and stored over it. Now and then the file ended up with the `pwrite`'s bytes.

**Cause.** FUSE copies a `write` into the page, and sends the request afterwards. A write-back of the store could reach us first. Or the page could be dropped and read again in between, without the bytes.

**Fix.** A write takes its bytes from the twin of any page whose write-back has overtaken it (`inode/twins.rs`). And no page is dropped while a copy may be ahead of its request (`gate.rs`).
The kernel asks for a file's capabilities before each write, which tells us that one begins. A drop then waits until the write awaits our answer, or another request has the inode's lock.

**Tests.** `a_store_over_a_write_is_kept_if_it_is_written_back_first`, `a_store_over_a_write_is_kept_while_the_files_pages_are_dropped`, `a_write_that_stalls_is_not_seen_and_then_unseen`, `a_write_that_stalls_is_not_unseen_when_its_page_is_evicted`.

**Cost.** Each `write` through a descriptor that can also read takes two requests, where it took one. So does every `getxattr` take one. An unlock or a `sync` waits for a `write` that stalls.
Its file's pages stay cached meanwhile, beyond the bound if need be, and reads of that file are slowed.

**Failed first.** Dropping only under the inode's lock. A long `write` then waited for room while the evictor waited for its lock, and 1.5 s of work had not ended in 20. So eviction was left out, and other drops gave up after 0.5 s.
Now a write waits for room only once we have its bytes, when its pages may go.

**Left.** [A killed write](killed-write-is-withdrawn.md) can still vanish. Another node's truncation needed [more](truncation-within-a-write.md).
