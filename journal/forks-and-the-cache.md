# Forked processes and one cache

A fork shares its parent's cached pages, and the kernel does not say when one is copied. The cache must hold all the same.

## Charging

| Way | Verdict |
|---|---|
| Protect everything at each fork | Only reasoned about. A shell's every command would pay for it |
| Charge parent and child in full | Free, and right while there is room. But four workers of 0.5 GB would evict from a cache that fits them |
| In full until room is short, then a census of what is really shared, which is protected and charged once | Chosen |

A census of everything gave the Python pool 526,000 write-protect faults and 4.3x with a cache that fits. Counting only
until there is room again gave 67,000 and 2.3x, on a busy host. We then guessed that unprotecting 32 pages at a fault
instead of 4 would save faults (`ba5fba5`, undone in `5193ba5`). It gave 301,000 instead of 56,000, since the next census
protected them again.

The books cannot tell a forked job's peak: they said 505 MB or 2,369 MB for one of 1,486. So a job of several processes
is sampled from `/proc`, for at most a thirtieth of one CPU and whenever one ends. That gave 1,527 MB.

## One cached copy, or one each?

The kernel cannot map one anonymous page into processes that have already forked. So sharing means a copy in the monitor,
from which each process's fault is filled. We gave 30% of the cache to such copies, found by their digests (`c515a24`,
removed in `6050518`).

| The pool at 50%, single runs on a busy host | Seconds | Thousands of faults | Of which fetched |
|---|---|---|---|
| Each fetches its own, kept | 29.7 and 28.8 | 1,789 | 1,658 |
| One shared copy | Stopped at 30 | 1,868 by then | 1,172 |
| The same, compressed | Stopped at 30 | 1,836 by then | 406 |

Sharing saves fetches but no faults, and the faults are most of the cost. These workers also write reference counts into
nearly every page that they read, so even the kernel could not share them for long.

## Was the pool over its cache?

The benchmark twice saw it up to 1% over. It adds up the processes one after another, while turns move memory from one to the
next, so a page of the cache can be counted twice. To tell that from a real excess we alternated such walks with walks during
which the compute monitor was stopped. Nothing is evicted then, so those can only err upwards.

| Twelve runs at 75% and 50%, on 8-CPU machines | Walks | Over the cache | Highest |
|---|---|---|---|
| Running | 1,680 | 0 | 99.7% |
| Running, with 20 ms between processes | 424 | 22 | 106.6% |
| Monitor stopped | 2,104 | 0 | 98.7% |

On a busy host, before the changes below, 1 of 1,196 running walks was over, by 0.4%, and no stopped one. So the excess grows with the
time that a walk takes, and is absent when nothing moves. The benchmark now repeats a walk that is over with the monitor stopped.

## Where the bound really failed

We had guessed that forking jobs' high reports were shared pages counted twice. Printing the books at each peak showed that
most were true. Our outside samples had missed them, being too slow, or blind to shared memory in the kernel's cache.

| Report with 16 MiB | Cause | Now |
|---|---|---|
| Four threads that allocate and fork: 41 MiB, with 24 | The parent's threads copied its pages before any census could protect them | A fork whose copy would not fit protects them first. 23 MiB |
| Fork after fork, on a busy host and with that fixed: 29 MiB | The kernel refuses an eviction until the forking thread has run again, and we then charged those pages as private. Other threads' faults did not wait for room during a fork | The eviction tries again, and they wait. 15 MiB |
| stress-ng `mmapfork`: 99 MiB | Each `sysinfo` pinned shared memory, and let every read through while it waited for an eviction to end | Neither. 16 MiB |
| stress-ng `shm`: 19 MiB | Shared memory took its half before private memory had given it up | It waits. 15 to 17 MiB |
| stress-ng `resources`: 43 MiB | Partly an overcount: 16 pages for each of 413 agents | 5 pages each. Still over, at 26 to 38 MiB, for what each process keeps local |
