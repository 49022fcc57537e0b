# Shared memory through FUSE

`/dev/shm`, memfds and shared anonymous mappings may be many times the cache. Several processes map the same page, and may
also `read` and `write` it as a file.

| Option | Verdict |
|---|---|
| Keep it local, and count it | Shared memory could then never exceed the cache. Kept for a job's first 256 KiB of small mappings, which are locks and counters. An allowance for each process let 48 small ones hold 38 MiB uncounted |
| tmpfs, with userfaultfd in every process, and holes punched to evict | Only reasoned about. `read` and `write` go round userfaultfd, so an evicted page would read as zeros. Every process that maps the file would have to be paged, and protected before each eviction |
| Put it on the storage nodes, like `/tmp` | Only reasoned about. It is memory: it belongs in the job's reservation, and a miss should not cost a disk |
| A FUSE file system whose files live on the memory nodes | Chosen. The kernel's page cache does the sharing, futexes work, and every way in asks us for a missing page |

## What it costs

This was with a pager of its own, which [the job's cache has since replaced](one-cache-for-shared-memory.md).

- **The kernel owns the cache.** It does not say what it holds or what is in use. We count what it asked for, and
  invalidate the oldest blocks. So replacement is first in, first out, where private memory has a real policy.
- **A miss is a FUSE request,** on top of the fetch. `sk-bench shared` measures it, below.
- **It is not tmpfs.** A memfd cannot be executed while it is open for writing.

At `59eda50`, with 256 MiB behind a cache of 32, and the whole rack on four CPUs of one busy Xeon host. Each cell has two medians of three runs:

| | Natively | In a job |
|---|---|---|
| Stores in order, MB/s | 1,437 and 1,389 | 330 and 364 |
| Loads in order, MB/s | 5,372 and 5,482 | 220 and 234 |
| A random load, µs | 0.4 and 0.4 | 118 and 114 |
| `write`, MB/s | 2,581 and 2,648 | 531 and 524 |
| `read`, MB/s | 2,897 and 2,961 | 342 and 352 |

## Pins, seals and segments

These three kept shared memory local at first. The options that lost were only reasoned about.

**Invalidation ignores pins,** so a direct read into a dropped page would be lost. At first a job that had used direct I/O kept
all its shared memory local. `POSIX_FADV_DONTNEED` does spare pinned pages, but mapped ones too, and we found no way to unmap a
file's pages from every process without dropping them. Stopping at every `read` to see whether it is direct would tax all
programs. So now nothing is pinned: a file loses `O_DIRECT` as it is opened. A job's files are FUSE or read-only, so the
flag changed no result. That also spares private memory its slow eviction. `process_vm_writev` is trapped anyway, and eviction
pauses for it.

Listing what pins showed that we did so ourselves. `/proc/meminfo` and its kin were one set of FUSE files that answered by who
asked, which needs direct reads. A test that read it into cold buffers while another thread churned lost a read within 0.3 s,
three times of three. Each job now has its own inodes, read through the cache.

**Seals.** Refusing a FUSE write is too late, as the kernel has already changed the cached page, which others may map. Direct
FUSE I/O would avoid that, but is not coherent with mappings. The one request that precedes a write is the removal of file
capabilities, so a sealed file claims to have some, and refuses to lose them.

**Segments.** Emulating `shmget` and `shmctl` would mean keeping keys, permissions and counts of attachments through `fork`, `exec`
and death. Instead the kernel attaches its own segment, and we map a file over all but the first page. That page keeps the
kernel's count right, and the rest of its segment is never touched.

## What we got wrong first

These are from the commits' own notes. Their figures were not kept.

- Invalidating a range writes its dirty pages back one round trip at a time. The evictor now opens the file and starts the
  write-back itself, in batches (43006b7). That kept unlinked files alive, until it also made the kernel forget the name (a7b5bea).
- Reading further ahead than 32 KiB made no scan faster, and random access several times slower (a7b5bea).
- Pages that were only read ahead counted against `--mem`, which would kill a job for a sparse mapping (e547e6d).
