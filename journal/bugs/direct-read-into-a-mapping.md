# A direct read into a mapped file was lost

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it shows.** On a login machine, a program reads with `O_DIRECT` into a shared mapping of one of the rack's files. If that file's pages are dropped meanwhile, as by an unlock, a `sync`, eviction or
another node's write, the read succeeds and the mapping keeps its old bytes. Jobs are not affected, since their supervisor takes `O_DIRECT` away.

**Cause.** A direct read pins its buffer's pages, and marks them dirty only afterwards. The one way that FUSE has to collect or replace a page removes it from the file, pinned or not (`invalidate_inode_pages2_range`).

**A wrong guess.** We first took this for incurable, since the read may be from any file system and nothing shows us a pin. But most drops did not need the page to go, and other calls than FUSE's own do see pins.

**Fix** (`mapped_pages.rs`, `kernel_cache.rs`). On a login machine, with a descriptor of our own:

| Drop | Now |
|---|---|
| To collect stores: an unlock, `sync`, a rename, `utime`, `SEEK_HOLE` | `sync_file_range`, which keeps the pages |
| Eviction | `POSIX_FADV_DONTNEED`, which spares mapped, pinned and dirty pages. `cachestat` tells which went, and only their twins are freed |
| For a version that turned out to be our own commit's | We wait for that commit's answer first. Without this, one read of 13,405 was lost beside a loop of `open`s |

It needs Linux 6.16, before which `sync_file_range` returns without waiting for our answers. Jobs' nodes still drop.

**Still open.** The kernel itself removes all of a file's pages when its size changes (`fuse_do_setattr`), and we must when another machine has written it.

| Considered | Why not |
|---|---|
| Put other machines' bytes into the pages, by `FUSE_NOTIFY_STORE` | Every mapped page would be read again for each of their commits, while they wait. It does nothing for a change of size |
| Drop only the ranges that were written | The same for sizes, and a page can be shared |
| Wait until no page is pinned | Only `POSIX_FADV_DONTNEED` shows a pin, and only of a page that nobody maps |
| Refuse `O_DIRECT` for the rack's files | It would stop databases and `dd`, and leave reads from other file systems as they are |

**Tests.** Those in `files/direct_reads.rs`. The tests of a mount that is killed while it drops pages now take a write lease, which is what makes its unlock drop them.

**Cost.** In three alternating runs on a busy host, a lock, read and unlock took 1.9 to 2.4 ms before, and 2.7 to 3.6 after. Evicting on the evictor's own thread made reading 1 MiB of holes take 1.4 to 1.7 ms, where it took 0.7,
since each batch opened the file twice. So batches now gather for a task of their own, and one run on a busier host took 1.8 ms against the old 1.6.
Mapped pages, and a twin of each, are bounded by the kernel's reclaim and no longer by `file_cache`.
