# Checking the fixed build

This is an independent check, by a model, of `bfd45e74`. It recorded what clients sent and got back through 741 faults, on new seeds, and judged the records against [the promises](../docs/promise-list.md).
It found no lost data, no hang, and no wrong answer that it could lay to the product. Four of twelve runs failed, and we blame the checkers for all four. **The time limits did not hold.**

## Every run

Up to nine racks shared 21 CPUs, beside other work, and the host's load was mostly about 200. `history` is a tester's checker that is not in this repository. Its racks had three CPUs each, and 1,020 s of faults.
Those were kills, restarts, empty and old disks, pauses, cuts, packet loss and drains, and one crash of the whole rack. Its count includes 31 restarts of nodes that were kept out for failing often.
The other two checkers are in `crates/splitkernel/tests/reproductions`.

| Checker | Seed | Load | Faults | Result | Over a time limit |
|---|---|---|---|---|---|
| `history` | 930001 | Heavy | 62 | Held | 648, up to 22 s |
| `history` | 930002 | Light, with faults aimed at checkpoints and moves | 97 | Held | 1, of 3.6 s |
| `history` | 930003 | Heavy | 69 | **Failed:** J8, four times | 775, up to 23 s |
| `history` | 930004 | Light, with checkpoints and moves | 108 | Held | 4, up to 6.3 s |
| `history` | 930005 | Light | 119 | Held | 8, up to 4.8 s |
| `history` | 930006 | Heavy, and the login mount is paused too | 58 | **Failed:** J8, once | 1,098, up to 33 s |
| `history` | 930007 | As 930002 | 82 | Held | 5, up to 5.9 s |
| `together.py` | 930011 | 300 s | 40 | Held | Not judged |
| `together.py` | 930012 | 300 s | 35 | Held | Not judged |
| `disk_history.py` | 930021 | 300 s | 26 | **Failed:** `ENOSPC`, twice | Not judged |
| `disk_history.py` | 930022 | 300 s | 24 | **Failed:** `ENOSPC`, twice | Not judged |
| `disk_history.py` | 930023 | 200 s, without `fill_all` | 21 | Held | Not judged |

## What broke

**J8: five of 133 jobs that ran `cat` did not give back what the checker had meant to send.** The checker ignored the count of its own `write` to a pipe, which can be short while another of its threads starts a program. That happens with no rack too.
Two further racks (seeds 930031 and 930032, with 16 short cuts and pauses each) ran 72 such jobs and kept the counts. The old check failed for just the four that had a short write, and all 72 gave back what was really sent.
The first five cannot be judged again, since their records lack the bytes. So their cause is inferred.

**Two renames and two removals gave `ENOSPC`** while another program had filled the storage disks, and snapshots existed. F20 allows that, but the checker excuses only writes.
A directed case showed twice that such a rack refuses to remove a file that a snapshot shows, removes other files, and removes that one too once the snapshot is deleted.
That is [a known cost](bugs/room-for-names-counted-too-little.md).

**The time limits were missed 2,539 times,** in 529,046 operations and 4,497 submissions. These fail no run of `history`.

| Promise | Counted if over | Three heavy runs | Four light runs | Worst |
|---|---|---|---|---|
| R2, a bystander's stall | 3 s | 2,245 | 17 | 33.1 s |
| F17, a wait while a compute node fails | 8 s | 176 | 0 | 26.5 s |
| J5, a submission | 3 s | 95 | 1 | 16.2 s |
| C2, the report of a death | 5 s | 5 | 0 | 7.7 s |
| C6, a job killed by a short outage | | 0 | 0 | |

A crowded host is [known to cause this](../docs/known-issues.md#delays-and-exceeded-bounds), and 54 of the stalls came with no fault under way. But we did not trace them, or repeat them on a quiet host, so these runs do not show that the limits hold.

## What is not covered

- Two failed nodes of one role under load, whole failure domains, upgrades, slow disks, and real machines.
- `recover`, power loss, and full or damaged disks, except in the 71 faults of `disk_history.py`. That checker excuses any error on a machine that has just failed.
- Private file mappings, containers, preemption, fair shares, backups, and most of the promises about security.
- Moves of jobs with threads or sockets.
- Waits of 3 to 8 s for files while a compute node fails, and any wait on the failed node itself, which are not counted above.
- The checkers themselves. We planted no false records this time, and repeated no run with its own seed.

## A later check, of `b5e58f73`

An independent test of clients' records, by a model, made seven more runs with 160 faults. It found no lost data and no wrong answer in them. One run failed, and **the time limits again did not hold.**
Each rack shared three CPUs with two to seven others. Its copies of the checkers were mended for the two faults above.

| Checker | Seed | Seconds | Faults | Result | Over a time limit |
|---|---|---|---|---|---|
| `history` | 952001 | 420 | 24 | Held, in 12,508 operations | R2 277, F17 26, J5 11, C2 6 |
| `disk_history.py` | 952002 | 240 | 21 | Held. Two removals gave `ENOSPC`, which the mended check excuses | Not judged |
| `together.py` | 952003 | 240 | 15 | Held, in 5,807 events | Not judged |
| `history` | 952004 | 420 | 28 | **Failed:** R3, three times in 6,258 operations | R2 97, F17 3, J5 10 |
| `together.py` | 952005 | 240 | 16 | Held, in 6,522 events | Not judged |
| `history` | 952006 | 360 | 33 | Held, in 16,757 operations | R2 23, F17 2, J5 2 |
| `history` | 952007 | 240 | 23 | Held, in 14,235 operations | R2 3 |

**R3: three checkpointed jobs did not end within the checker's 300 s,** while it kept suspending and moving them. At the deadline one was making progress, and two were being resumed. Two had completed by the run's end.
The third, on its fourth attempt, was `NODE_FAIL`. The limit of three requeues allows that, but its end was not matched to a fault. The tester blames the crowded CPUs and no hang, which is an inference. These jobs' whole output was not judged.

**The time limits were missed 460 times,** in every run that judges them, with waits of 20 s. Those were not traced, or repeated on quiet CPUs. No run was repeated with its own seed, and no false records were planted.

These other loads all held:

| Load | Runs |
|---|---|
| The same random calls on the rack and on a local disk, in turns on two nodes and a login mount | 94 seeds, with no faults |
| Stores, `pwrite` and loads beside 18 kinds of other call, on one to three machines | 126 of 5 or 6 s, with no faults |
| Two machines extend one file, with readers and mappers | 12 of 6 s, and 6 of 33 s |
| Appends of up to 3 MB on three machines, beside changes of names and attributes | One of 15 s |
| SQLite in random modes, on three machines | 7, of which one had a storage node and a compute node killed. 24 copies from snapshots were intact |
| LMDB with random flags | 7, of which one had killed users and those two faults |

By reading the code, the same test found three bugs, and showed each with a script: [a refused write kills a busy job](bugs/refusal-kills-a-busy-job.md), [an unlock left out a mapping's stores](bugs/unlock-left-out-an-index.md), and [`MS_ASYNC` publishes nothing](bugs/asynchronous-msync-does-nothing.md).
