# Shared memory through FUSE

`/dev/shm`, memfds and shared anonymous mappings may be many times the cache. Several processes map the same page, and may
also `read` and `write` it as a file.

| Option | Verdict |
|---|---|
| Keep it local, and count it | Shared memory could then never exceed the cache. Kept for mappings under 1 MiB, which are locks and counters, and for what only the kernel can provide: System V segments and sealed memfds |
| tmpfs, with userfaultfd in every process, and holes punched to evict | Only reasoned about. `read` and `write` go round userfaultfd, so an evicted page would read as zeros. Every process that maps the file would have to be paged, and protected before each eviction |
| Put it on the storage nodes, like `/tmp` | Only reasoned about. It is memory: it belongs in the job's reservation, and a miss should not cost a disk |
| A FUSE file system whose files live on the memory nodes | Chosen. The kernel's page cache does the sharing, futexes work, and every way in asks us for a missing page |

## What it costs

- **The kernel owns the cache.** It does not say what it holds or what is in use. We count what it asked for, and
  invalidate the oldest blocks. So replacement is first in, first out, where private memory has a real policy.
- **A miss is a FUSE request,** on top of the fetch. `sk-bench shared` measures it.
- **Invalidation ignores pins.** Direct I/O into a dropped page would be lost, and we cannot tell which pages are pinned. So
  a job that has used direct I/O keeps all its shared memory local.
- **It is not tmpfs.** There are no seals, and a memfd cannot be executed while it is open for writing.

## What we got wrong first

These are from the commits' own notes. Their figures were not kept.

- Invalidating a range writes its dirty pages back one round trip at a time. The evictor now opens the file and starts the
  write-back itself, in batches (43006b7). That kept unlinked files alive, until it also made the kernel forget the name (a7b5bea).
- Reading further ahead than 32 KiB made no scan faster, and random access several times slower (a7b5bea).
- Pages that were only read ahead counted against `--mem`, which would kill a job for a sparse mapping (e547e6d).
