# One cache for shared memory

Shared memory had a pager of its own: records, fetches, a budget, first-in-first-out eviction and write-back, in 1,300 lines
and five threads a job. It had no prefetcher, could not be simulated, and took half of the cache or what private memory left,
whichever was of more use. It is now one more space of the job's cache. [How it works](../docs/internals/shared-memory.md) has a page of its own.

## Choices

The options that lost here were only reasoned about.

| Question | Options | Choice |
|---|---|---|
| The mechanism | FUSE; or shmem with userfaultfd, which would make a miss as cheap as a private one | FUSE. `read` and `write` on shmem go round userfaultfd and would see an evicted page as zeros, and seccomp cannot tell those descriptors from others. Anonymous mappings and segments have no descriptor, but for them alone we would keep two mechanisms, and each eviction would need every process that maps the page |
| Spaces | One for each file, as before; or one for all | One. A space costs a part in every shard, and a batch of victims is of one space. A job may have 260,000 files |
| Tiny files | A range of pages each, which costs 8 KiB of records; or their first pages side by side | Side by side, 32 files to a region |
| Putting fetched pages in | `FUSE_NOTIFY_STORE`; or keeping them until the kernel asks | Keeping them. A store overwrites a page that a thread has read and dirtied meanwhile, and waits for the lock of one that it is asking us for |
| Evicting | Inside the cache's own eviction, with the victims busy; or queued for a thread | Queued. Dropping a page waits for its lock, a read holds that lock, and a read of a busy page would wait for the eviction |
| Dirty pages | As cached pages of the table, which its eviction writes back; or as copies beside it | Copies. The kernel sends them at any time, also for pages that the table has let go, and keeps its own |

## A write that could be lost

Asking which orders of requests the simulator must allow showed a bug of the old pager's, which the new one would have had too.
`write` copies into the cached page, unlocks it, and only then sends us the bytes. If we evict that page in between and another
thread reads it, or only its neighbour, the kernel caches the old contents. It keeps them after `write` has returned, and a later store writes them back.
`a_write_is_seen_although_its_page_was_evicted_and_read_meanwhile` failed on `fec2033` after 1, 4 and 2 s.

| Option | Verdict |
|---|---|
| Take the inode's lock to evict | A long `write` holds it, and needs evictions to go on |
| `POSIX_FADV_DONTNEED`, which spares a page that a write refers to | It also spares mapped pages |
| Hold each victim in a pipe, and compare it afterwards | A copy and a digest for every clean page |
| Make reads of what was just dropped wait until no write can be under way | The write's own source may be among them |
| Store the write's bytes in the kernel's page again | A stale page that was dirtied may already be on its way to us |
| Drop the suspects again before answering the write, and patch reads meanwhile | Chosen. Only pages that were dropped and read since the object's last write are suspect, so it is rare |

One wait is left to a timeout. The kernel keeps a write's last page locked if it has only a part of it, and does not say so. Such a page cannot be
stale, and dropping it waits for our answer. So a write at first gave up on that page after 200 ms, [which was wrong](attacking-the-fixes.md#a-timeout-that-stood-for-a-fact).

## What we got wrong first

We let one rule end every wait for room that could be a deadlock: after 20 ms a request goes over the limit. The simulator's seed 837 showed a scan
that followed the evictions, and stopped them with a locked page again and again. Each stop let every other thread go over too, in the end by 31
pages more than the margin. A request that is in an eviction's way now goes on at once.

We first had the event loops serve the requests, as they serve faults. All tests passed, and the fuzzers hung within minutes. `munmap` writes a FUSE
file's dirty pages back while it holds the address space's lock, and both loops were waiting for that lock to protect private pages. Shared
memory now has lanes and a buffer of its own, and the simulator's kernel has that lock.

Three things made scans slower than before, by up to a half, until we counted what each request waited for:

- **No stream was found in a `memcpy`.** It ran downwards, and we took a request's first page for the one that was touched. 150,000 misses of 19 KB showed it.
- **We started the write-back of all that was queued.** A FUSE mount that has 12 requests in the background skips further ones, so most pages were
  then written back one at a time: up to 14,000 requests a second, where about 1,000 do.
- **The objects' lock was a spin lock,** like the shards'. Its holders are ordinary threads, which the threads that they wake preempt. It was waited for 500 to 1,800 times a second, for some 170 µs.
