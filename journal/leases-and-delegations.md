# Small files without round trips

## The problem

The mix has a few large files, and hid what users meet. `import pandas, sklearn` from a venv on `/rack` took nine times as long as
from the disk, cold or warm, because [our first leases](name-leases.md) never served an `open`, had to be earned one inode at a time,
and lasted a second. Every creation, `close` and `chmod` waited for two disks. `sk-bench file-work` now measures such work.

## Options

All but the chosen one were only reasoned about.

| Option | Verdict |
|---|---|
| Leases on whole subtrees | Files have no parent at the names group, and may have several. One writer would recall everything |
| A lease for each directory, which covers its files | The same trouble with links, and a busy `/rack` would cost every input in it its lease |
| **A lease for each inode, granted a directory or a tree at a time** | Chosen. Conflicts stay exact, and one log entry brings hundreds |
| A journal for each delegated folder | Faster for a job beside a busy one. But a rename joins two journals, and "the log says done" would not mean that the files are there |
| **One journal for each node** | Chosen. Order is then trivial. The price is that an `fsync` waits for other jobs' steps, so large writes stay out of it |

Steps are the ones that `/tmp` already had, and run the names group's own code. A commit can be a step because a writer makes up its chunks'
ids: the extents are known at once, and only the receipts come later.

The old leases raced in many small ways, each with its own guard. Now a holder has one update under way, with everything in it. The only
race left is a recall that passes the grant, and the answer to a recall of something unknown is simply to give it back.

## The kernel's cache of names

This design rested on timing, and [has been replaced](names-in-the-kernel.md).

A path of seven steps is seven requests. We wanted the kernel to keep leased names for as long as the lease.

| Way to take a name back | Why not |
|---|---|
| `expire_entry` | It needs the directory's lock, which our own `unlink` holds while it waits for this very lease. And a lookup that was answered just before can set the lifetime afterwards |
| `inc_epoch` | It takes no lock, but drops every name, so files lose their cached pages and `getcwd` can fail |
| **Lend only directories' names, for 30 ms, and wait that out** | Chosen. The last step of a path still comes to us, which is also where we look at the clock |

A lifetime starts when the asking thread runs again, so we count from when we know that it has: it has asked again, sleeps, or has been in
user mode. That rests on the kernel not sleeping between our answer and setting the lifetime, which it could only do to allocate an
inode for a directory that was looked up eight times a moment ago.

## Errors that come late

Dropping only the file that could not be stored would let the `rename` behind it replace a good file by an empty one. So everything behind it
goes too, and the jobs concerned are killed. The node has by then shown versions that will never exist, and it orders answers by version. Rather
than purge its caches in a race, it has the names group move those inodes' versions past the ones that it showed.

## The escort, twice

`tar` went from 1.9 s to 4.1 s between two of our builds, and we suspected our own batching. But it made the same 5,000 files in 1.06 s with one CPU,
and moved between four 4,266 times in a second where it had moved 786 times. Jobs had just been given sessions, and so scheduling groups, of their own.
[The escort's](file-speed.md#small-writes) high priority had kept the program on its CPU only because the two shared a group.

| The FUSE thread, on the program's CPU | `tar x` | 8 KiB `write` |
|---|---|---|
| At a high priority | 4.1 s | 79 µs, by `dd` |
| In the idle class, by hand and with no watchdog | 1.0 s | 24 µs, by `dd` |
| With a watchdog that keeps a starved escort at home for 250 ms (`435fb81`) | 1.9 s | 35 to 45 µs |
| **For 3 ms, doubled if it starves again** (`c8cc627`) | 1.4 s | 26 µs |

The idle class makes the CPU look free, so the program is woken there. Without the watchdog any busy thread could hold up another job's request.

## What it gave

`sk-bench file-work`, three pairs on a virtual machine with 8 cores that shared its host with others. *Before* is `2a0fa89`. The private mapping is the pager's work, and gave 2.1x in an earlier series.
The build before the last gave 4.9x for `tar`, 2.5x for `git clone`, and 3.1x and 1.9x for the imports.

| Against the local disk | Before | Now | Target | |
|---|---|---|---|---|
| `import pandas, sklearn`, cold | 7.6x | 3.3x (2.6 to 3.6) | 2x | **Missed** |
| The same, warm | 7.5x | 1.7x (1.5 to 1.8) | 1.2x | **Missed** |
| `tar x` of 5,000 files | 271x | 5.6x (5.1 to 6.9) | 3x | **Missed** |
| `git clone` | 63x | 2.9x (2.6 to 3.3) | 3x | Met in the median |
| `pip install` | 11x | 2.5x (2.3 to 2.5) | 3x | Met |
| `git status` | 142x | 11x (11 to 12) | 3x | **Missed** |
| `grep -r` of 5,000 files, cold | 100x | 21x (19 to 22) | | |
| `rm -r` of them | 75x | 10x (9 to 11) | | |
| pgbench, share of the rate | 15% | 19% (19 to 20) | 60% | **Missed** |
| Random rows of a mapped file | 638x | 1.4x (1.0 to 1.5) | 1.5x | Met |
| A cold private mapping, against `read` on the rack | 29x | 1.5x | 1.3x | **Missed** |
| DuckDB spilling to `/tmp`, one pair at scale 4 | | 2.0x | 1.5x | **Missed** |
| `tar x` of 3,000 files, between two machines 2 ms apart | | 0.76 s (0.74 to 0.84) | 3 s | Met |

Large files kept their speed in three runs each, in turn: a cold read 1.68 to 1.74 GB/s against 1.63 to 1.68, and a write 0.31 to 0.35 against 0.31 to 0.40.

What is left, as far as we know it:

- **Imports.** With the venv on the compute node's own disk, a job already took 1.35 to 1.4 times as long as the host.
- **`git status`** has several threads, so no escort, and each `lstat` wakes two CPUs. On the node's own disk a job took 2.5x. As a second design we
  let the kernel keep every name for an hour, which is not safe. Ten runs took 3.2 s against 4.4, still 14x, so we did not build the safe version. We had
  blamed the wrong call: git's own trace put four fifths of its time in listing directories. They reported the block size meant for large files, so the C library
  and the kernel each made a buffer of 256 KiB for every one. Without that, 18x became 11x. The hour's lifetime deserves another try now. One FUSE thread instead of two gave nothing (4.7 to 6.2 s).
- **`tar`** makes about nine requests a file. Into `/tmp`, which asks no storage node, it was no faster.
- **A cold `grep -r`** asks the names group 130 times for 5,000 files, but every file is still a request of its own to a chunk store. Warm, it takes 0.7 s against 2.5.
- **DuckDB** at scale 6 filled the machine's 21 GB of free disk, and failed with `EIO`, as `2a0fa89` did. At scale 4 it waited 7.6 s of its 45 for files, and its
  threads stalled 30 s on its own memory, which is paged while its cache grows.
- **pgbench** gained little: an earlier series gave 16%. Putting small commits' bytes in the log would save one of its two syncs. We did not get to that.

## How we know

The simulator checks every answer against a tree that has every change from the moment it took effect. We broke six rules in turn (half the lapse, a grant that
passes its recall, giving back before the steps, a lookup that ignores a delegated child, a grant laid over unsaved steps, no new version after a loss), and each failed
within the first 100 seeds. Unbroken, 5,000 seeds passed, with 18,883 fences of nodes that ran on. It has the holder's rules but not the tasks around them, nor the kernel.

One bug got past it for that reason. Setting a job's allowance woke the requests that wait for room, which they took for progress, so one that held up the eviction
never gave up. A mapped write then hung in three runs of six.

The audit now has folders that one client works in alone and the others then read. One run of 12 faults (crashes, freezes and cuts of compute and storage
nodes, and power loss, twice of the whole rack) had 20,329 file operations and no violation. The slowest took 5.2 s, while a compute node was cut off.
