# What the fixes of 0.4.0 cost

We ran one Python job on a rack on one host of 32 cores, on `547c64a2` and on `57469e91` in turn, three times each. Each figure is the median of the three runs' means, with their range.
The host's other tenants slowed the later runs, so only ranges that do not overlap show a cost.

| Operation | Calls in a run | `547c64a2` | `57469e91` | Likely cause, not measured by itself |
|---|---|---|---|---|
| Create a file of one byte | 5,000 | 0.38 ms (0.32 to 0.42) | 0.44 ms (0.44 to 0.44) | Unknown |
| Create one and rename it | 1,000 | 0.48 ms (0.39 to 0.58) | 3.5 ms (3.4 to 3.8) | A rename is saved before it returns |
| Write 4K and `fsync` | 1,000 | 3.1 ms (1.8 to 3.6) | 3.3 ms (3.2 to 3.8) | |
| `ftruncate` | 500 | 2.2 ms (1.3 to 2.4) | 3.9 ms (3.4 to 4.5) | It asks about other nodes' mappings |
| `alarm` | 50,000 | 1.1 µs (0.8 to 1.1) | 22 µs (21 to 24) | Setting a timer stops in the supervisor |
| `srun true` in a job | 50 | 16 ms (10 to 18) | 29 ms (27 to 32) | The count of steps is two truncations |
| `run -- true` | 50 | 41 ms (32 to 53) | 50 ms (44 to 51) | |

## Testing the fixes

Independent searches of `d183e28f`, by models, found 18 bugs: 2 in clients' records, 4 in the servers, and 12 in the operator's tools and Slurm's commands.
Three more read the fixes that followed, and found 17, of which 13 were wholly or partly caused by a fix. Three of those came from letting an ended task run again, which broke the assumption that an end is final.

The check of clients' records made these runs on `d183e28f`, on crowded CPUs:

| Checker | Seeds, each with its faults | Result |
|---|---|---|
| An earlier independent one | 771204 (20), 771211 (17), 771219 (12) | Held, with some stalls of over 3 s |
| `together.py` | 8802 (16), 8803 (29), 8805 (30), 8807 (18), 8809 (13), 8812 (23), 8814 (21), 8821 (30) | Held |
| `together.py` | 8801 (0) | False alarms. Its use of `lockf` was mended, and one check was removed |
| `together.py` | 8821, the first time (25) | A job that was requeued late missed the checker's deadline, which was then changed |

They did not cover full or damaged disks, power loss, upgrades, `recover`, security, fair shares or steps.
