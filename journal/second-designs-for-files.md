# A second design for each missed target of files

## The problem

[Leases and delegations](leases-and-delegations.md#what-it-gave) left six targets missed. We profiled each, and tried a second design.
Figures are from virtual machines with 8 cores, whose hosts had other work. *Before* is `fec2033`. [What the kernel may remember](names-in-the-kernel.md) has a page of its own.

## pgbench: bytes in the log

A commit waited for two syncs in a row: its chunk's, and then the log's.

| Option | Verdict |
|---|---|
| **Put a small chunk in its commit's log entry, and store it later** (`2f66d37`) | Chosen. A database overwrites most of these within the quarter of a second that they wait, so they are never stored |
| A log for each delegated file, on chunk stores, replayed when its session ends | Only reasoned about. One hop less, but a fence would have to seal those logs, and a file in many pieces is not delegated |
| One or two threads in a storage node's runtime, not four | 0.93 to 1.19 s for 1,000 transactions, against 1.19 to 1.22. Too close to give up the threads that move large files |

That took 1,000 transactions from 1.69 and 1.75 s to 1.11 and 1.27, where the host took 0.23 to 0.31.

A count of requests then showed 25,000 reads of a database that had just been written on that node. A file that is opened for writing needs a twin of each cached
page, and twins went with the last `close`. So each new server process dropped the cache. They now stay, and 4,000 reads were left.

A write and `fdatasync` still took 1.26 ms against the host's 0.21. Three processes that sync at once on that one disk took 0.25 to 0.32 ms each, so most of it is not the disk, but
a dozen wake-ups on the way through FUSE, the leader and a follower. A rate of 60% would leave about 0.5 ms for a whole transaction.

## Imports

A job whose venv is on the node's own disk took 2.3 to 2.8 s beside the host's 1.9 to 2.5, so the warm target is missed before any file of ours is read. The rest is some
7,000 requests, in bursts with a millisecond of computing between them. Five in eight belong to opening a file (`open`, Python's `isatty`, `flush`, `release`), and no cache of names spares those.

| Tried | Warm, seconds, two runs |
|---|---|
| Before | 3.2, 3.6 |
| Names in the kernel | 3.1, 3.5 |
| The same, and the [escort](file-speed.md#small-writes) stays through pauses of 24 ms | 3.4, 3.4 |
| The same, and through requests that wait | 3.2, 3.4 |

We removed the last two again. Cold, a thousand small files were each a round trip, because fetching ahead expected them in the order of their names. It now takes the
neighbours on both sides, and a storage node answers a small read from its page cache without waking a second thread. That took 5.1 s (4.9 to 5.2) to 4.3 (4.3 to 4.5).

## `tar`

The profile is flat. A file costs ten requests (lookup, create, two writes, three changes of attributes, one question for them, `flush`, `release`), of some 20 µs each with both sides on one
CPU. The target leaves 120 µs for all of them.

| Option | Verdict |
|---|---|
| Every name cached for an hour, as a bound | 0.93 s against 0.98. The lookups that are left are of names that do not exist yet |
| **One FUSE thread at a time follows a program,** while the other stands by | Chosen. One thread against two gave 1.11 s against 1.33, and 1.29 against 1.47 |
| Keep our helper threads off the program's CPU | 1.27 s against 1.12. Removed |
| FUSE over io_uring | Not tried. It is off by default, for the whole machine, and our FUSE library lacks it |
| Passthrough | Only reasoned about. It serves only reads and writes, from a local file, which a compute node must not keep |

The same day, two changes that keep jobs from holding up the monitor made `tar` slower, from 1.04 s to 1.22. This only won part of that back.

## A cold private mapping

A large private mapping that may be written becomes anonymous memory, so each page is made twice. Clearing new huge pages was 80% of the pager's time.
The second design would leave the mapping to the kernel while the cache has room for all of it. A read-only mapping takes that very path, so we measured that in its place:

| 400 MB, seven runs | Seconds |
|---|---|
| `read` | 0.28 (0.26 to 0.82) |
| Filled by the pager | 0.76 (0.65 to 0.87) |
| Left to the kernel | 0.61 (0.26 to 0.73) |

It would still miss 1.3x in six runs of seven. It would also need a charge for pages that are not yet written, and a late conversion with every thread stopped. We did not build it.

## DuckDB's spill

Most of the 2.0x was not `/tmp`. The job paged 3 GB of its own memory while its cache grew, and with `--cache 5G` it took 47 s against 53, where the host took 33. Caches have since been sized
[in another way](sizing-the-cache.md). The file client takes 11% of the job's CPUs, and the kernel's pages for `/tmp` 5%.

As a second design, files in `/tmp` that are opened for reading and writing bypassed the kernel's cache. That took 47.9 and 49.9 s against 48.5 and 46.4, since the program then waits for each block. We did not keep it.

## Memory nodes as a second level

LegoOS keeps its buffer cache on memory nodes. We measured what that could give, with one thread, on one host, three times:

| From | In order, GB/s | 4 KiB at random, µs |
|---|---|---|
| A storage node's disk | 1.49 to 1.78 | 546 to 666 |
| A storage node's page cache | 1.54 to 1.61 | 288 to 399 |
| A memory node, as a page fault with a cache of 64M | 0.68 to 0.84 | 50 to 63 |

Only random reads could gain, and by less than the last row, since they would still pass through FUSE. For that, every eviction of a clean page would cost the job's cores a write, and take DRAM
that bounds how many jobs are admitted. Storage nodes' page caches are a second level already: all reads of a chunk go to one node. We did not build it. It could pay on spinning disks.

## Where that left each row

[A later page](earlier-figures.md#small-files-mappings-and-databases) has the figures, from `352181a`. We had ten minutes of a quiet machine, and so ran four racks on it at once, one of them DuckDB's. That was a
mistake: they shared a disk, and `tar`, `git clone` and `git status` came out worse than [before the second designs](leases-and-delegations.md#what-it-gave). We have not shown that sharing is the whole cause.
The other runs are from a machine with Linux 7.3 and a load of 50 to 100 on its 32 CPUs, which slows the host's side too.

| Row | Quiet machine | Loaded: one pair; three pairs | Designs | Bottleneck |
|---|---|---|---|---|
| Imports, cold | 2.6x | 2.6x; 1.9x (1.8 to 2.6) | Leases; fetching ahead on both sides | Requests for each file opened, and the first fetch of each |
| Imports, warm | 2.0x | 1.2x; 2.0x (1.8 to 2.0) | Leases; names in the kernel | The job's own overhead, then `open`, `flush` and `release` |
| `tar x` | 8.9x | 3.7x; 5.7x (4.7 to 6.7) | Delegations; one FUSE thread at a time | Ten requests a file |
| `git clone` | 3.2x | 0.8x; 2.8x (2.8 to 7.8) | The same | Not profiled apart from `tar` |
| `git status` | 11.7x | 2.4x; 5.4x (4.0 to 5.9) | Leases; names and listings in the kernel | `opendir` must reach us, to check the term. Keeping all else for an hour gave 3.3x, so the quiet machine's figure is not explained |
| pgbench | 38% | 17% | Delegations; bytes in the log | Wake-ups between FUSE, the leader and a follower |
| A cold private mapping | 1.34x | 0.99x | Filled by the pager; left to the kernel | Each page is made twice |
| DuckDB's spill | Three pairs did not end in 380 s | 107 s against the host's 158 | Scratch chunks without syncs; bypassing the kernel's cache | Its own paging, and a disk that takes two copies |

## Checks of leases and delegations

On `31f0023`, pjdfstest and fsx pass, and [two audits](earlier-audits.md#the-first-audits-of-the-present-pager) found nothing. So did one more of 20 faults, before the file client was split into parts. `sk-simulator --files` passed
100,000 seeds, with 374,578 fences of nodes that lived on. The simulator has no kernel, and the audit lists no folder, so cached listings rest on the tests in `kernel_cache/mod.rs`.

## A write that was not read back

Shared memory's new cache showed that the kernel unlocks a write's pages before it sends us their bytes. `/rack` had the same fault: if such a page was dropped and read again in between, the old
bytes stayed cached after `write` had returned. An unlock drops pages, so a test with three threads failed at once on `fec2033`. A write now drops again whatever was read after a drop since the last write.

The last page is the awkward one. If the kernel has only the write's part of it, it keeps it locked until we answer, and then it cannot be stale. We cannot ask which it is, as our FUSE library
cannot retrieve a page. So the write waited for that drop for half a second, and then left it to finish.

A second reading found four gaps in that. Each needs the race and something more, and no test of ours hit any.

| Gap | Now |
|---|---|
| The half second also ran out if the drop had not begun, lacked a CPU, or waited for a write-back | It counts only while the drop's thread sleeps, and no request of ours has that page |
| A read looked for pending appends first and was noted later, so an append in between was missed | It is noted first |
| The kernel drops pages itself when it hears of a new size. We stopped allowing for that at the next `open`, when it might not be done | It holds for as long as we know the inode |
| `/tmp` was left out, as its writes dirty the page under its lock. But a direct write can fall back to the other path | It is treated alike |

Linux 7.3 seems to close the race itself. With our cure switched off, no test fails there, and we watched the stale page leave as the write returned. So
`a_write_that_waits_for_a_buffer_is_read_back_although_its_page_was_dropped_and_read_meanwhile`, which arranges the race step by step, has not been seen to fail. It has not run on 6.18.
With a delay of 0.7 s planted before the drop, the write did wait for it.

On older kernels one doubt is left: a third thread that holds that page's lock, and gets no CPU for the whole half second. We looked for proof in place of the wait:

| Option | Verdict |
|---|---|
| `mincore`, which says whether a page is up to date | It needs a mapping. Unmapping a FUSE file writes it back under the address space's lock, which in the monitor would wait for the monitor |
| A thread of ours reads the page | If that blocks, the page may still be one whose reader has been answered and has not yet run. `mincore` has that fault too |
| Retrieve the page, and compare | It takes no lock, but our FUSE library cannot |
| Fail the write when in doubt | The doubt also follows a mere `POSIX_FADV_DONTNEED` |

## A listing that stopped the evictor

The kernel keeps a cached listing's page locked while it copies names to a program. A job that left that copy's page fault unanswered stopped the evictor, and then every
read on its node waited 200 ms for room. Nobody slept on a lock but the monitor, so the job was not killed for it, and the test for this hung.
Listings are now dropped by other threads, and any thread of the monitor's counts as a waiter.
