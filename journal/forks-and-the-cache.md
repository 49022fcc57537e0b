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
