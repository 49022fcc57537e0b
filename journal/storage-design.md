# Never losing a synced byte

## The problem

Any one storage node may lose power, or come back with an empty or an old disk, and cannot tell which. Writers on
different nodes may share a page. Space must come back. Most ways to lose data here are races between saving and
deleting.

## Data apart from names

| Option | Verdict |
|---|---|
| File data in the Raft log | Only reasoned about. Every byte would pass one leader, and be written twice |
| Blocks that are updated in place, by a primary and its backups | Only reasoned about. An old disk then holds *wrong* data, so every block needs a version and every restart a reconciliation |
| **Immutable chunks, and one Raft group that names them** | Chosen. An old disk can only lack a chunk, and a checksum that covers the chunk's id settles every other doubt |

A commit lays byte ranges over the file, so writers who share a page never read, change and write it back. The price is
two syncs in a row for one `fsync` (the chunk's, then the log's), and a chore that rewrites fragmented files.

## When may a chunk be deleted?

A chunk that no file names may be garbage, or about to be committed. The usual answer is to wait some hours, but then a
writer that was frozen for longer commits a chunk that is gone. Recording each chunk before it is stored is safe, and
costs a third sync. Both were only reasoned about.

Instead a chunk's id contains its writer's session, and the group remembers which of a session's chunks are *settled*,
as runs of numbers. "Can never be committed" is then a fact of the replicated state, and once true it stays true. The
same trick serves old disks: a receipt names the node's *life*, and a restart voids it.

## Small chunks

A file for each chunk makes deleting easy, but each costs two syncs, its own and its directory's. So chunks of up to 128
KiB share packs, and all that arrive together share one sync. On a busy host that gave 9,200 to 10,100 new 4 KiB files a
second against 4,200 to 5,600, and an `fsync` of 1.5 to 1.7 ms against 2.5 to 2.9. Its p99 got worse, 5.2 to 6.1 ms
against 3.9 to 4.9.

Appending to a pack and syncing ran at 483 to 1,290 a second, and overwriting zeros that were already there at 953 to
2,522, so packs now grow by half a megabyte of zeros at a time (`095ce6e`).

## Snapshots

The names are plain values in memory, which made them easy to test at random. But encoding a million files held every
member still for 0.7 s, close to the election timeout. The two large maps are now persistent, so a snapshot is a cheap
clone that is encoded while commands go on (`562679a`).

## What went wrong

- **The first write to a new rack gave `EIO`.** A session that began before any disk had started had an empty map, and
  "every disk lacks it" is true of no disks (`2dd266f`). Since then, 120 new racks in a row on two busy CPUs took their
  first writes.
- **Three disks of 16 MiB took a file of 32.** Chunks that arrived together each saw the same free space. A test failed only when the
  machine was busy enough to bunch them. Room is now reserved first (`3b93270`).
- **Clients ordered attributes by their change time,** which is the leader's clock. After an election, a slower clock would
  have hidden a `chmod`. One host has one clock, so only reading the code found it (`948edcc`).

## How we know

A checker, now part of `sk-audit`, records eight clients, on compute nodes and login mounts, while storage, compute and
manager nodes are killed, paused, wiped and restored from old copies. Storage nodes have loop devices that drop unsynced
writes when their power is cut. Twenty rounds on one host, at `64968b6`: 301 faults, 370,604 operations, 149,093 of them
syncs, and no violation. The slowest operation took 2.7 s.

## A read that waited for a frozen node

The audit saw reads take 10 s while a storage node was frozen, though the other two answered at once. That is the timeout for
reading a chunk, so we guessed that the chunk had just been overwritten: two holders say that they have none, and the reader waits
for the third before it asks where the chunk has gone. The guess was right. One job rewrote two files, and another opened them and
read up to 0.6 s later, while each storage node in turn was frozen for 11 s (one busy host).

| | Freezes in which a read took over 5 s | The longest read |
|---|---|---|
| Before | 15 of 36 | 10.0 s |
| A waiting read asks twice a second whether its chunk has gone or moved | 0 of 36 | 1.04 s |

Two other cures were only reasoned about. A shorter timeout would fail reads from a disk that is merely slow. Giving up at the
first denial would not help when the chunk has moved, and the silent copy may be the only one.
