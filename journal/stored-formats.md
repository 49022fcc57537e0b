# Disks that later releases can read

**The problem.** Logs and snapshots were positional encodings of live structs, openraft's included. Each of seven formats refused the one before,
and the last upgrade told users to copy every file out and back. [What is on a disk](../docs/internals/disks.md) says how it works now.

## Names, or places

Records now carry the names of their fields. An inode's attributes take 50 bytes by position and 225 with names, so what comes by the million stays
positional, as rows that can grow at their ends. Indexes are no longer stored.

A million inodes, in folders of 100, each file with one chunk. Old and new ran in turn in one process, six times for snapshots and twice for commands, on a busy machine.

| | `ee1418c` | Now |
|---|---|---|
| The snapshot | 111 MB | 140 MB |
| Writing it | 0.71 to 0.94 s | 0.52 to 0.68 s |
| Reading it | 0.29 to 0.65 s | 1.4 to 2.3 s |
| Converting it | | 0.9 to 1.4 s |
| A command in the log, on average | 71 B | 340 B |
| Decoding it | 0.3 µs | 1.9 µs |
| Decoding and applying it | 2.5 to 2.9 µs | 4.6 to 5.3 µs |

Reading is slower, and happens only at a start or when a replica catches up by snapshot. Its profile is flat: MessagePack's numbers each carry a marker, and the catalog's index is rebuilt.
A replica decodes each command twice, which is little beside the sync that the entry waits for. Larger commands make snapshots due sooner, since they are taken by the size of the log.

## Converting the manager

The old manager's log held requests, and its scheduler ran inside `apply`. Those commands have no equivalents today. And a replica does not
know how much of its log is committed: the old rack may have crashed, and the ends of the logs may differ.

| Option | Why not |
|---|---|
| Ask that the old rack be stopped with a final snapshot | The old release cannot take one on demand, and it may have crashed |
| Replay without the scheduler, taking starts from the nodes' reports | Whether a submission was accepted, and so every later id, depends on what had started and ended |
| Each replica replays its whole log into a snapshot | An uncommitted end becomes part of a snapshot. That replica would have to be told to drop its state, and could meanwhile give nodes a view that never was |
| The same, and begin an era so that the check of lineage does that | An era fences every node and makes job ids leap to 13 digits |
| The converted log is one entry with the whole state, under a term made from the old log's end | Raft would pick the right one, but the entry can be larger than a frame. In parts, a replica with half of them could win |
| Turn each old entry into the decisions that it caused | It needs the same frozen rules, and a difference of states after each entry besides |
| **Keep the old entries, and hand over at the first entry of a new leader** | Chosen. Raft is unchanged, and no replica acts on anything uncommitted |

The price is some 2,900 lines of frozen rules and their glue in the crate `format7`, which only a manager with old entries runs. Replies, and all that only answered questions, were cut.
Placement had to stay, since it decided when jobs could start.

The names group needed none of this. Its commands must keep their meaning anyway, for replicas of two releases in one rack, so they are only encoded anew.

## How it was checked

Besides the saved racks, the old crates and the new were linked into one program, and given the same made-up commands.

| | Commands | Compared | Differences |
|---|---|---|---|
| The names group | 797,430, of every kind | Each reply; every 20, the converted old snapshot against the new one, byte for byte | 0 |
| The manager | 203,491, of every kind | Every 10, the old state against the frozen one, byte for byte; 134,613 jobs as the old release and the new describe them | 0 |

## What went wrong on the way

- Arguments became plain bytes in the new format. Doing that with an attribute on the frozen type would have changed its old encoding too, by which the old rules charged the queue.
  So the type is generic, and only the state that is handed over has plain words.
- The script for the saved racks first made its uncommitted entry with `mkdir`, which failed in its lookup and logged nothing. It now checks that the entry is there.
