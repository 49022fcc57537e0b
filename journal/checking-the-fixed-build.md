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
