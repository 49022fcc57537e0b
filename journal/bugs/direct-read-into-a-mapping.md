# A direct read into a mapped file was lost

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it shows.** On a login machine, a program reads with `O_DIRECT` into a shared mapping of one of the rack's files. If that file's pages are dropped meanwhile, as by an unlock, a `sync`, eviction or
another node's write, the read succeeds and the mapping keeps its old bytes. Jobs are not affected, since their supervisor takes `O_DIRECT` away.

**Cause.** A direct read pins its buffer's pages, and marks them dirty only afterwards. The one way that FUSE has to collect or replace a page removes it from the file, pinned or not (`invalidate_inode_pages2_range`).

**Why we cannot fix it.** The read may be from any file system, so we need never hear of it. Nothing shows us a pin, or the page once it has left the file.
Never dropping a mapped file's pages would give up the cache's bound, the stores that an unlock publishes, and every other node's writes.

**Not chosen.** Refusing `O_DIRECT` for the rack's files. That would stop databases and `dd`, which read into ordinary memory, and leave reads from other file systems as they are.

**Tests.** `a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_its_pages_are_dropped`, which is expected to fail, and the same without `direct_`, which holds.
