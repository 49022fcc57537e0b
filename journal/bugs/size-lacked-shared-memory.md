# A process's size left out its evicted shared pages

**Found by.** It was left open by [the fix for private memory](size-counted-only-the-cache.md).

**How it showed.** A process that had filled 200M of a shared mapping reported no more than its job's cache.

**Cause.** Linux counts the shared pages in a process's page tables, and an eviction clears those. The cache knows which pages of an object are evicted, but not who had used them.

| Option | Why not |
|---|---|
| Count every evicted page of what a process maps | A worker that uses a slice of a large array would report all of it, and a watchdog would kill it |
| Read each mapper's `pagemap` before an eviction | It is exact, but costs every eviction a call for each process, and waits for their address spaces' locks |
| **Record which process missed on which pages** | Chosen |

**Fix.** Each read request names its thread. The volume keeps a bit for every 32 KiB that a process has missed on, which is some 30 bytes for 2 MiB where Linux's page table takes 4 KiB.
A size adds the evicted pages among those, within the process's present mappings. `Pss` divides them among the processes that have the same bits.
Unmapping brings the peak up to date and clears the bits. A forked child begins with none, as on Linux.

A small process that maps 2 MiB or more of a file in `/dev/shm` now becomes paged, as it did already for a memfd, since only then are its files covered.

**What remains.** A page that a process only ever found cached by another is not counted for it after its eviction. A part that it has both mapped and fetched by `read` counts as used.

**Tests.** `a_process_counts_the_shared_memory_that_it_has_used`, `a_small_process_counts_a_named_shared_file_that_it_has_mapped`, `a_process_has_used_what_its_threads_missed_and_it_has_not_unmapped`.
`shared_memory_is_paged_during_one_long_remote_write` measured the cache by `/proc/self/statm`. It now reads the same figure in `/proc/TID/statm`, which is still the kernel's.
