# What the fixes of 0.4.0 cost

We ran [one script](what-the-fixes-cost.py) on a rack on one host of 32 cores, on `547c64a2` and on `bfd45e74` in turn, three times each. Each figure is the median of the three runs' means, with their range.
Only ranges that do not overlap show a cost.

| Operation | Calls in a run | `547c64a2` | `bfd45e74` | Likely cause, not measured by itself |
|---|---|---|---|---|
| Create a file of one byte | 5,000 | 0.32 ms (0.31 to 0.34) | 0.34 ms (0.34 to 0.37) | |
| Create one and rename it | 1,000 | 0.39 ms (0.39 to 0.45) | 2.9 ms (2.8 to 3.3) | A rename is saved before it returns |
| Write 4K and `fsync` | 1,000 | 2.2 ms (2.0 to 2.3) | 3.3 ms (3.1 to 3.6) | A commit's first write recalls leases |
| `ftruncate` | 500 | 2.0 ms (1.9 to 2.3) | 3.2 ms (3.1 to 3.5) | It asks about other nodes' mappings |
| `alarm` | 50,000 | 0.9 µs (0.8 to 1.2) | 18 µs (18 to 19) | Setting a timer stops in the supervisor |
| `getcwd` | 50,000 | 0.9 µs (0.8 to 1.1) | 37 µs (37 to 37) | It stops in the supervisor, which looks the path up. A later fix added a second stop in `/rack`, which took it from 32 to 55 µs on a crowded host |
| `srun true` in a job | 50 | 17 ms (13 to 17) | 26 ms (23 to 27) | Numbering the step |
| `run -- true` | 50 | 37 ms (33 to 38) | 38 ms (34 to 39) | |
| Create a file on a login machine | 2,000 | 6.5 ms (6.4 to 7.3) | 7.8 ms (7.4 to 8.5) | Unknown |
| 1,024 scattered stores and `msync` there | 10 | 38 ms (36 to 41) | 43 ms (41 to 44) | |

## Testing the fixes

Independent searches of `d183e28f`, by models, found 18 bugs: 2 in clients' records, 4 in the servers, and 12 in the operator's tools and Slurm's commands.
Three more read the fixes that followed, and found 17, of which 13 were wholly or partly caused by a fix. Three of those came from letting an ended task run again, which broke the assumption that an end is final.

Searches of `1415202e` found 28 more: 17 in the queue and the operator's tools, 8 in files and moves, and 3 in the servers. Four tests of the fixes that followed made 12 reports, nine of them regressions.
We undid three fixes: [an index kept in memory](bugs/full-rack-killed-sqlite.md), [copies of programs that counted for their user](bugs/spare-copies-escaped-the-quota.md), and [a refusal of mappings](bugs/sync-saves-nothing.md).

The check of clients' records made these runs on `d183e28f`, on crowded CPUs:

| Checker | Seeds, each with its faults | Result |
|---|---|---|
| An earlier independent one | 771204 (20), 771211 (17), 771219 (12) | Held, with some stalls of over 3 s |
| `together.py` | 8802 (16), 8803 (29), 8805 (30), 8807 (18), 8809 (13), 8812 (23), 8814 (21), 8821 (30) | Held |
| `together.py` | 8801 (0) | False alarms. Its use of `lockf` was mended, and one check was removed |
| `together.py` | 8821, the first time (25) | A job that was requeued late missed the checker's deadline, which was then changed |

They did not cover full or damaged disks, power loss, upgrades, `recover`, security, fair shares or steps.
