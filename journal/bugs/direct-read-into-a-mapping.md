# A direct read into a mapped file was lost

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it shows.** On a login machine, a program reads with `O_DIRECT` into a shared mapping of one of the rack's files. If that file's pages are dropped meanwhile, as by an unlock, a `sync`, eviction or
another node's write, the read succeeds and the mapping keeps its old bytes. Jobs are not affected, since their supervisor takes `O_DIRECT` away.

**Cause.** A direct read pins its buffer's pages, and marks them dirty only afterwards. The one way that FUSE has to collect or replace a page removes it from the file, pinned or not (`invalidate_inode_pages2_range`).

**A wrong guess.** We first took this for incurable, since the read may be from any file system and nothing shows us a pin. But most drops did not need the page to go, and other calls than FUSE's own do see pins.

**Fix** (`mapped_pages.rs`, `kernel_cache/mod.rs`). On a login machine, with a descriptor of our own:

| Drop | Now |
|---|---|
| To collect stores: an unlock, `sync`, a rename, `utime`, `SEEK_HOLE` | `sync_file_range`, which keeps the pages |
| Eviction | `POSIX_FADV_DONTNEED`, which spares mapped, pinned and dirty pages. `cachestat` tells which went, and only their twins are freed |
| For a version that turned out to be our own commit's | We wait for that commit's answer first. Without this, one read of 13,405 was lost beside a loop of `open`s |

It needs Linux 6.16, before which `sync_file_range` returns without waiting for our answers. Jobs' nodes still drop.

**Growth.** `fuse_do_setattr` compares the size in our answer with its own, which it reads only after that answer. If they differ, it calls `invalidate_inode_pages2` on the whole file. No flag turns that off:
`FUSE_EXPLICIT_INVAL_DATA` covers only the answers to `getattr` and lookups. But `FUSE_NOTIFY_STORE` raises the kernel's size and drops nothing, so we send one before we answer a truncation that extends the file (`sys/src/fuse_size.rs`).

- An empty store does not do, since `fuse_write_update_attr` raises the size only for a count above zero.
- A store of one zero byte has a race. The size rises before the page is locked, so a program could store to the new last byte first, and we would overwrite that.
- So the notice announces one byte, at an address that cannot be read. The kernel raises its size, and fails with `EFAULT` before it has changed a byte. Should a later kernel check the address first, it will drop the pages as before.

It is done only if the kernel's pages are up to date, no reader can have made itself a page of zeros during an earlier shrink, and the old size is a whole number of pages. Otherwise the rest of the old last page must be zeroed, for which the kernel's own path is the only safe one:
a truncation holds write-backs up, so we cannot drop that page, and a store of zeros has the race above.

We guessed that `fallocate` was safe already, since the kernel drops nothing for it. The test showed that we did: we took its new version for another machine's. The answer does not say whose it is,
but a version that is longer than the last and stores no more bytes has only added a hole, so the pages stay.

**Still open.** In these cases `invalidate_inode_pages2` unmaps each page and takes it out of the file. Unlike reclaim, it does not look at the page's count of references. The read then fills a page that belongs to no file.

| Case | Who drops | A local file system | NFS |
|---|---|---|---|
| The file shrinks, or grows from within a page or after a shrink | The kernel. FUSE has no way to lower its size that spares the pages | Keeps the read: `truncate_pagecache` takes only pages beyond the new end. On ext4, none of 10,000 reads was lost beside 80,000 truncations | Keeps it, by the same call in `nfs_vmtruncate` |
| Another machine changes the file | We do | Does not arise | Loses it too: `nfs_invalidate_mapping` calls `invalidate_inode_pages2` |

What is said of NFS is from its source, and was not run.

| Considered | Why not |
|---|---|
| Put other machines' bytes into the pages, by `FUSE_NOTIFY_STORE` | Every mapped page would be read again for each of their commits, while they wait. We would also overwrite stores and direct reads that we have not seen yet, unless we knew just which bytes they had written |
| Drop only the ranges that were written | The same for sizes, and a page can be shared |
| Wait until no page is pinned | Only `POSIX_FADV_DONTNEED` shows a pin, and only of a page that nobody maps |
| Pin the pages ourselves, and compare them after the drop | We never learn when the read ends, so its program sees the old bytes first, and a late merge could undo a later store |
| The same, only to fail the next `msync`, `fsync` or `close` | Every dropped page would be held until then, with no bound. A page that is first touched between our pin and the kernel's drop is still missed |
| Fail those calls after every such drop | Nearly all of those errors would be false, since we cannot see whether a direct read was under way |
| Refuse `O_DIRECT` for the rack's files | It would stop databases and `dd`, and leave reads from other file systems as they are |

**Tests.** Those in `files/direct_reads.rs`. The tests of a mount that is killed while it drops pages now take a write lease, which is what makes its unlock drop them.

**Cost.** In three alternating runs on a busy host, a lock, read and unlock took 1.9 to 2.4 ms before, and 2.7 to 3.6 after. Evicting on the evictor's own thread made reading 1 MiB of holes take 1.4 to 1.7 ms, where it took 0.7,
since each batch opened the file twice. So batches now gather for a task of their own, and one run on a busier host took 1.8 ms against the old 1.6.
Mapped pages, and a twin of each, are bounded by the kernel's reclaim and no longer by `file_cache`.
