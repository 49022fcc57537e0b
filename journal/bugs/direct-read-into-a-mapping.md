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

We guessed that `fallocate` was safe already, since the kernel drops nothing for it. The test showed that we did: we took its new version for another machine's. The answer does not say whose it is,
but a version that is longer than the last and stores no more bytes has only added a hole, so the pages stay.

**The second attempt.** The first left every shrink, growth from within a page or after a shrink, and every change by another machine. We had written that FUSE has no way to lower a size that spares the pages. That was wrong.

| Case | Now |
|---|---|
| Another machine writes | `POSIX_FADV_DONTNEED` takes the pages that nobody maps. Of the others, only those whose twins differ from the file are dropped (`inode/changed_pages.rs`). A twin remembers the extents that it was read from, so only pages whose extents have changed are read again |
| Another machine changes the size | With `FUSE_EXPLICIT_INVAL_DATA`, a `getattr` moves the size and takes only the pages beyond it |
| Any growth | The old last page is judged by its twin too. Starting its write-back makes the kernel zero its rest, so no store of zeros is needed |
| A shrink | We drop the pages beyond the new end, answer with the *old* size, and lower it by a `getattr` afterwards (`pinned_pages.rs`). Until then it is as if another machine had truncated the file: each use of the cut part comes to us, and waits |

The `getattr` cannot come first, since the kernel ignores its answer during a truncation (`FUSE_I_SIZE_UNSTABLE`). A truncation also holds write-backs up, so no dirty page can be dropped in it. We therefore write the file back at the kernel's question about
capabilities, which precedes it, if `/proc` shows that the asking thread is truncating.

At first every truncation timed out: closing our own descriptor waited for the file's write-backs. Those descriptors now have `FOPEN_NOFLUSH`.

**The third attempt.** The ordinary test of shrinking lost a read once, on a starved host. A truncation left all pages to the kernel if our drop took 3 s, or if it took 2 ms while any read waited for an earlier truncation.
With a thread that reads the part being cut off, the second lost a read in three runs of three. Both are gone. We wait for a slow drop however long it takes, and pass over the pages of a waiting read, which stay empty until the size has fallen.
Growth never leaves the pages to the kernel now.

**The fourth attempt.** A descriptor that is opened only for writing now goes through the cache, if the file may be mapped by then and it does not append. The kernel then keeps the page.
Doing so for all such descriptors would cost every copy to the rack a second request for each `write`.

**The fifth attempt** merged other machines' words into the page, by compare-and-swap through a mapping of our own. That mapping lived in a helper process, since a store to it waits for a write-back that we must answer, and so does its end.
Meanwhile a written-back byte counted as no store if it equalled either its twin or the file. These are the reads that were lost in one run of 10 s for each case, on a busy host:

| In the same page | Before | With a prototype |
|---|---|---|
| Another machine overwrites a word | 82 of 17,260 | 0 of 17,472 |
| The same, while this machine extends the file | 71 of 7,273 | 0 of 8,207 |
| Another machine appends | 88 of 11,706 | 85 of 11,751 |
| This machine appends | 180 of 3,662 | 190 of 3,889 |

So it cures the first case below. The prototype left the file's last page alone, and the kernel drops the page of a local append before it tells us.
It is not in the product, but [its patch](../patches/merging-into-pinned-pages.patch) is kept. We cannot see a pin, so every mapped page that another machine changes would be fetched, merged and written back, where it is now only dropped, and that machine's `fsync` would wait for it all.
Ordinary programs would bear that cost and its risks, and the advice to read into ordinary memory would stand.

**The sixth attempt** is in the product, and ends the silence.

- A login mount has no direct descriptors any more, so the kernel drops no page for a local write before it tells us.
- Before each drop we look for *direct readers*: processes that may have the file mapped, and have a descriptor that reads with `O_DIRECT` (`direct_readers.rs`). Nearly always there is none, and the drop is as before.
- A direct reader's pages are taken by `MADV_PAGEOUT` instead, which checks for pins as it removes a page. So a page that goes has lost nothing, and an idle descriptor costs its process no error.
- If a page is still there after 200 tries, or the kernel is about to drop all pages for a truncation, the file's handles fail as after lost stores.

Failing at the mere sight of a direct reader was the first plan. By reading, it would have failed a test that passes: one that cuts a mapped page, while it reads into others.

It costs each `write` by an `O_WRONLY` descriptor a second request and a copy, as it always did before FUSE 7.46, and a kill [can now withdraw it](killed-write-is-withdrawn.md). Each drop of a mappable file's pages reads its openers' `fdinfo` twice.
A direct reader can get a needless error, if it stores to the page all the time, or if another process maps it too.

## What remains

The error can be needless. Reclaim passes over a page that is locked, or that two processes map, or that is stored to all the time, and an idle `O_DIRECT` descriptor for any file makes a process a suspect.
An independent test, by a model, so got `EIO` or `SIGBUS` from a local append, a local cut and another machine's write (`an_idle_direct_descriptor_costs_no_mapping_that_two_processes_share`, expected to fail).

We look at the processes that opened the file and at their descendants, and at all processes only if an opener has gone. So a reader is missed if it got the mapped file by a socket, or is an orphan of a live opener.
A descriptor that is opened and closed between our two looks is missed too.

**Why a drop cannot simply spare pins.** A page that must go is removed whether or not it is pinned: unlike reclaim, `folio_unmap_invalidate` does not look at its count of references.

| Case | Who drops | A local file system | NFS |
|---|---|---|---|
| Another machine changes the same page. The test loses a read within 30 such writes | We do | Does not arise | Loses it for a change to any page: `nfs_invalidate_mapping` calls `invalidate_inode_pages2` |
| The same page is appended to, has a hole punched or the end put in it, or is written by a descriptor with `O_WRONLY` from before the mapping's own | We or the kernel | Keeps it: on ext4, none of 17,000 reads was lost beside each of these. Beside an `O_DIRECT` write to the page, ext4 lost 3 of 16,324, and `fsync` gave `EIO` | Not looked into |
| A shrink finds a page of the cut part dirty again. Or the file has an appender, whose offset would follow the old size | The kernel, in the whole file | Keeps it: on ext4, none of 10,000 reads was lost beside 80,000 truncations | Keeps it, by `truncate_pagecache` in `nfs_vmtruncate` |

What is said of NFS, and the table below, are from the kernel's source, and were not run.

| Considered | Why not |
|---|---|
| Put other machines' bytes into the pages, by `FUSE_NOTIFY_STORE` | Storing only the changed bytes tears words. Storing whole words undoes local stores beside them. Either way a local store to the same byte is overwritten unseen, where today it gets `EBUSY` |
| Wait until `move_pages` shows no pin, and then drop | A new read can pin the page in between. Nothing keeps a write fault out that does not also keep migration out |
| Hold the drop's write-back until the pin is gone | A read marks its pages dirty before it unpins them, which takes the lock that the drop holds |
| Keep the page dirty by a mapping of our own, so that the drop spares it | The drop unmaps the page and writes it back under its lock, and every way to dirty it again needs that lock |
| Count pins in `/proc/vmstat`, or look for reads in `/proc/PID/task/*/syscall` | The counts are the whole machine's, and one registered buffer keeps them apart for ever. AIO and io_uring show no call |
| Truncate at the question about capabilities, before the kernel's own request | An overlay file system asks the same question about its lower file, which we would then truncate |
| Pin the pages ourselves, and compare them after the drop | We never learn when the read ends, so its program sees the old bytes first, and a late merge could undo a later store |
| The same, only to fail the next `msync`, `fsync` or `close` | Every dropped page would be held until then, with no bound. A page that is first touched between our pin and the kernel's drop is still missed |
| Fail those calls after every such drop | Nearly all of those errors would be false, since we cannot see whether a direct read was under way |
| Take a page that survives eviction for a pinned one, and wait | `POSIX_FADV_DONTNEED` spares every mapped page. `MADV_PAGEOUT` does tell them apart, but passes over a page that two processes map |
| Answer a shrink with the old size although a cut page is dirty, or there is an appender | A `read` just after it would give bytes beyond the end, or the appender a wrong offset. Failing the truncation would stop programs that make no direct read |
| Merge another machine's words into the page, by compare-and-swap through a mapping of our own | It could cure the first case, but not the second: the kernel drops the page for a write by an `O_WRONLY` descriptor before it tells us. See the fifth attempt |
| A BPF program on the tracepoint for removals from the page cache that notes a pinned page, so that the next `msync` fails | It could make every loss loud, and keeps none. It runs for each page that any file system of the machine frees, and must be declared compatible with the GPL to read a folio. Not tried |
| Make such reads not direct | The reader's descriptor decides that, on any file system, and only a supervisor can change it |
| Refuse writable shared mappings on all login machines | It would end the loss, and stop SQLite's WAL mode, LMDB and NumPy there, none of which reads so |
| Refuse `O_DIRECT` for the rack's files | It would stop databases and `dd`, and leave reads from other file systems as they are |

**Tests.** Those in `files/direct_reads.rs`. The tests of a mount that is killed while it drops pages take [a write lease that it cannot borrow](write-lease-lost-direct-reads.md), which is what makes its unlock drop them.

**Cost.** In three alternating runs on a busy host, a lock, read and unlock took 1.9 to 2.4 ms before, and 2.7 to 3.6 after. Evicting on the evictor's own thread made reading 1 MiB of holes take 1.4 to 1.7 ms, where it took 0.7,
since each batch opened the file twice. So batches now gather for a task of their own, and one run on a busier host took 1.8 ms against the old 1.6.
Mapped pages, and a twin of each, are bounded by the kernel's reclaim and no longer by `file_cache`.
