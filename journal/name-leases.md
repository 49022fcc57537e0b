# Asking the same question nine hundred times

## The problem

With a cache that fits, SQLite's job took twice its native time, and we blamed cold reads. But `dd` read its 383 MB in
0.25 s. `strace` showed the rest: 3,750 `fcntl` calls and 1,872 `stat`s of a journal that is not there, two after each
of some 930 shared locks. Every step of each path went to the names group's leader, which asked a quorum whether it
still led. That is 0.5 ms a step on a quiet virtual machine, so one `stat` cost 1.5 ms. Builds and interpreters that
search for modules have the same habit.

The cure must keep two rules: another node's change is seen by the next use of the path, and safety never rests on
timing.

## Options

| Option | Verdict |
|---|---|
| Let the kernel cache names for a second, as NFS does | Only reasoned about. It breaks the first rule |
| Let the leader answer without its quorum, while a timed lease lasts | It breaks the second, and gains little: on a busy host an `open` took 280 to 560 µs instead of 450 to 830 |
| A lease that covers only shared locks, and lasts 250 ms (`f925456`) | What we had. Each lock still asked for the file's version, and paths gained nothing |
| Leases, with the answers cached by the kernel | Only reasoned about. Taking a name back from the kernel needs the directory's lock, which a `mkdir` holds while it waits for another node's lease: two nodes deadlock |
| A lease for each name | Only reasoned about. Fewer recalls, but a directory's times would go stale |
| **A lease for each inode, with the answers kept in the client** (`64968b6`) | Chosen |

A lease is an entry in the replicated state, with no term. While it exists, a change to that inode is refused, and its
author recalls the lease and tries again. So it survives elections, needs no clock, and ends with its holder's fence.

We first meant the holder to update its own cache when it changes something. But an unlink or a rename touches inodes
that the request does not name, and answers pass each other. Making the holder recall its own lease removed all that
code. To keep a busy directory from being leased and recalled all day, it is not leased again for a second or two.

## What it gave

One host, quiet, three interleaved runs of each: `3b93270` before, `64968b6` after.

| | Before | After | Native |
|---|---|---|---|
| `stat` of a path of three steps | 1,490 to 1,690 µs | 49 to 81 µs | 3 to 4 µs |
| A shared `fcntl` lock and its unlock | 613 to 626 µs | 25 to 32 µs | 2 to 3 µs |
| `open` and `close` | 2,110 to 2,250 µs | 580 to 1,160 µs | 4 to 5 µs |
| The SQLite job | 8.6 to 10.1 s | 5.2 to 5.5 s | 4.1 to 5.2 s |

The same job with its input on the compute node's own disk took 4.4 to 6.4 s, so most of what is left is not files.

## A busy parent

A name was at first answered under its directory's lease. In `sk-bench day` every job writes its result into `/rack`, so
that lease never lasted, and every path to an input asked about its first step. But the names group already refused to unlink
or rename a leased inode. So the inode's own lease now answers for its name, and the directory's only for names that it lacks.

## What it costs

- A node that freezes with a lease holds up changes to that inode until it is fenced. Leases are therefore given back
  after a second or two without use, and login machines, which are waited for far longer, get none.
- A node that is cut off from storage alone is never fenced. If somebody waits for its lease, its session is ended after
  the grace time, and its jobs die.
- `open` still asks, because a fenced node must open nothing.
