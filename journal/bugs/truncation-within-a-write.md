# Another node's truncation fell within a `write`

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With a `write` stalled in a page fault, a reader got its bytes, then the old ones, and then the new again. If the write extended the file, a read waited 5 s and failed with `ESTALE`.

**Cause.** We lower the kernel's size by a `getattr`, on which it drops all pages, also those whose new bytes it has yet to send. During a write that extends the file it takes no size at all.

**Fix.** [The appenders' guard](truncation-within-an-append.md) now covers every `write` through the cache. It is taken when the kernel announces the write, and any earlier truncation is passed on before the write begins.
It no longer makes way while such a write is under way. Under a lease it is only noted, and stored when the lease ends.
A mount that may not open files by number cannot take an inode's lock, and is refused.
A write now waits without a limit for any drop that cannot be waiting for its own page, and again after it has cleared set-id bits.
An `fsync` lends the inode's lock to the guard. It may be waiting for the truncating node's mapping, and each such truncation took 3 s.

**Removed.** A write no longer looks for readers that have its last page locked: no page can be dropped and read again in between.

**Tests.** All of `files/truncations.rs`, and `a_mount_that_cannot_open_files_by_number_is_refused`.

**Cost.** The first `write` by `O_RDWR` to a file that is neither empty nor leased takes a commit, and the node then asks about it every 40 ms until it is closed or unwritten for 2 s. Shortening it elsewhere takes some 50 ms, or 5 ms for each file that the job guards,
waits for a `write` that stalls, and gives `EBUSY` after two minutes.

**Not chosen.** Making the drop wait for the write, which may itself be waiting for the page of the read that found the file short. Only an error could end that.
