# Commits, cold lookups and busy folders

## The problem

A 4 KiB `fsync` took 3.4 ms on a disk that takes 0.16. A cold `stat` waited for a log entry. Nodes that filled one folder made a twentieth of the files that they made in folders of their own.

## Where the time went

We counted first, by `names_requests`, `names_log_entries` and `strace`.

| | Before | Now |
|---|---|---|
| A `write` and its `fsync`, of a file that is not delegated | Three linearizable reads (leases, checkpoints' tails, mappings) and an entry | One entry, from the ninth on |
| A small file in a folder that four nodes fill | 7.2 requests, 2.15 of them entries | 5.2 requests, 2.06 of them entries |
| Raft's messages for a lone entry, with two followers | Eight: each follower is also told of the commit, and answers | Four, if another entry follows within 5 ms |

A commit needs one sync, on the leader and a follower at once, and two round trips. With the program's call that makes ten wake-ups of a sleeping thread in a row.
At a guess of 50 µs each in a virtual machine, the limit for this design is about 0.7 ms, or four times that disk's time.

## The changes, and what they gave

`journal/file-rates.py` on a quiet host with 32 CPUs, three runs of each build in turn: median, and the worst in brackets. *Before* is `780b35d3`. The third pair was the slowest on most rows.

| A second | Before | Now | By which change |
|---|---|---|---|
| `write` and `fsync` of 4 KiB (the host: 6,400) | 288 (202) | 633 (460) | A writer that waits earns its file, and may overwrite it without its extents if it has no holes |
| `write` and `fstat` | 392 (309) | 4,425 (4,036) | The same, and a write at the end joins the last as an append does |
| Renames | 640 (445) | 674 (493) | Holding commit notices back. **This is within the noise** |
| Cold `stat`s, at random among 20,000 files | 610 (403) | 787 (764) | Leases are wanted in the background |
| Creates in one folder, by 4 nodes | 431 (345) | 517 (479) | No leases on busy folders, and new files come delegated |
| The same, by 16 | 1,134 (1,032) | 1,570 (1,567) | The same |
| Creates in four folders | 10,181 (9,529) | 10,017 (9,442) | None |
| `grep -r` of 2,000 files from another node, in seconds | 0.83 (1.24) | 0.85 (0.91) | None |

The two changes for busy folders were not timed apart. We had aimed at 3,000 creates, and at an `fsync` within three times the disk's. **Both are missed:** an `fsync` is one entry now, like a rename, and an entry takes 1.5 ms.

Holding notices back halves the messages of a lone client, and showed no gain in time. It stays for the followers' sake, whose work it was meant to spare; if a quiet count of their CPU time shows none either, it should go.

## Overlapping a busy folder's two entries

Each new file there costs three reads (two of the folder's attributes, and the lookup), an entry for the last file's steps, and one for the create, all in a row. We meant to put both in one entry.
That needs a command with two outcomes, and ties a program's create to the task that sends updates. Sending the steps at the first of the three reads takes the same entry off the critical path, and changes no message and no order. We chose that.

We also considered answering the second read from the first. FUSE does not say that both belong to one call, so a revoked permission could still have been granted.

Creates a second in one folder, by `journal/file-rates.py`, in three runs of each in turn. In the last two runs with the overlap, the host kept the machine's CPUs waiting for 370 and 60 s, against under 2 s in the other four.

| | Without | With |
|---|---|---|
| 4 nodes | 533, 544, 528 | 691, 224, 553 |
| 16 nodes | 1,672, 1,752, 1,810 | 2,082, 290, 1,548 |

So **only one undisturbed run shows the gain,** of a fifth to a third. The goal of 3,000 is still missed.

## Where an entry's 1.5 ms goes

By `journal/commit-roofline.py`, in µs, on the same 32 CPUs. The first figure is from the undisturbed run, and the brackets have the other two.

| | `fsync` | Rename |
|---|---|---|
| The rack on the disk | 1,451 (1,843; 5,038) | 1,269 (1,678; 3,968) |
| The rack on tmpfs | 1,219 (1,586; 3,051) | 1,062 (1,356; 2,458) |
| The same, with no CPU allowed to halt | 1,249 (1,889; 3,001) | |
| On the disk, with one worker in each storage node, in three undisturbed runs | 1,406 to 1,579 | 1,318 to 1,353 |
| CPU time of all the monitors for each, their idle work included | 2,333 (2,970; 6,057) | 1,994 (2,613; 4,848) |

A lone sync took 153 µs, three at once 294, and a TCP round trip between sleeping processes 82. Ten wake-ups and three syncs on one disk make a roofline of about 0.7 ms.
The disk accounts for only 0.2 ms of the 1.45, and neither halted CPUs nor idle workers' wake-ups for any. **That leaves the monitors' own work,** some 0.7 ms of it on the critical path. It has not been profiled.
With the spinners that keep CPUs awake, an `fsync` on the disk took 3.5 ms or more. We did not find out why.

## Wrong guesses

- **That a busy folder was slow because it changed hands.** The two seconds in which a recalled inode is not leased already kept that rare. It was slow because each file cost seven round trips, and refused wants still brought the folder's files along.
- **That the disk's share mattered.** `O_DIRECT` with `O_DSYNC` took 181 µs where a write and `fdatasync` took 255, on a crowded host. That is a twentieth of a commit, so the log is written as before.

## What is left

| Idea | Would save |
|---|---|
| Send a create in the same entry as the steps that must come before it | The leader's work for one of the two entries of each file in a busy folder |
| Let a lookup's answer bring its folder's attributes | Up to two of that file's three reads |
| Have a commit's answer say that no mapping or tail needs asking about | Two of four round trips on login machines, and for files that cannot be delegated |
| Let the thread that receives an entry write it, and the log's thread answer | Two to four of the ten wake-ups. It must not let a slow disk hold up heartbeats |
| Stop wanting leases that go unused | Much of the leader's work under random `stat`s, each of which still takes over a millisecond |
