# What the fixes cost

Each page under [Bugs](README.md#bugs) gives its own fix's cost. This is their sum.

## Speed

`fec2033` and `059d459` ran alternately, five times each, on an otherwise idle machine of 32 cores, with the rack that a plain `up` makes. Each row is one `run`, or 50 in the last.
The second commit also has the work on speed that came between the two. Times are medians in seconds, with the range.

| | `fec2033` | `059d459` | |
|---|---|---|---|
| `tar x` of 1,501 files | 0.98 (0.81 to 1.06) | 3.57 (2.63 to 4.09) | 3.7x |
| `ls -lR` of them, five times | 0.49 (0.46 to 0.65) | 3.84 (3.33 to 4.23) | 7.8x |
| Python's imports from them, five times | 1.10 (0.96 to 1.39) | 1.55 (1.30 to 1.84) | 1.4x |
| `rm -r` of them | 0.37 (0.30 to 0.46) | 0.44 (0.37 to 0.52) | Within the range |
| Writing and syncing 500M | 0.81 (0.74 to 1.25) | 0.92 (0.78 to 1.02) | Within the range |
| 1,000 times `echo >> log` | 3.43 (3.10 to 3.93) | 3.63 (3.23 to 4.16) | Within the range |
| `sort` of 3 million lines with a cache of 80M | 2.67 (2.46 to 2.97) | 2.57 (2.13 to 2.97) | Within the range |
| 50 times `run -- true` | 1.14 (1.02 to 1.22) | 1.13 (0.91 to 1.31) | Within the range |

The kernel [no longer keeps names or attributes](bugs/kernel-keeps-old-attributes.md), and `close` [waits for two disks](bugs/lost-steps-took-other-jobs-with-them.md).

The nine jobs cost what they did. `fec2033` and `8406ef5` ran alternately, three times each, with three racks side by side on 32 cores, against the same native times.
Every output was right. This is the geometric mean of their slowdowns, as the median with the range:

| Cache | `fec2033` | `8406ef5` |
|---|---|---|
| 125% | 1.08 (1.02 to 1.08) | 1.04 (1.04 to 1.06) |
| 50% | 2.23 (2.09 to 2.29) | 2.32 (2.24 to 2.32) |
| 25% | 6.47 (6.22 to 6.76) | 6.40 (6.04 to 6.47) |

`sk-bench files --pairs 1 --size 512M` ran in the same way, alone on its machine:

| | `fec2033` | `15429c9` | |
|---|---|---|---|
| Cold sequential read, GB/s | 1.79 (1.36 to 1.84) | 1.62 (1.51 to 1.75) | Within the range |
| Write and `fsync`, GB/s | 0.71 (0.63 to 0.83) | 0.70 (0.61 to 0.70) | Within the range |
| 4 KiB and `fsync`, p50 in ms | 1.84 (1.82 to 1.85) | 1.78 (1.78 to 1.89) | The same |
| One `write` of 8 KiB on `/rack`, µs | 36 (36 to 46) | 66 (62 to 70) | 1.8x |
| Empty files made in a second | 24,100 (20,900 to 24,200) | 7,600 (6,500 to 8,300) | 3.2x |
| Files of 4 KiB made in a second | 12,500 (10,400 to 12,800) | 4,600 (4,300 to 5,000) | 2.7x, and under the target of 5,000 |

### After the testers' finds

`fec2033` and the build with nearly all of those fixes ran alternately, three times each, on an otherwise idle machine of 32 cores. A few later fixes were not timed.
The nine jobs ran as above, and all 162 outputs were right. The archive was a new one, of 1,500 files of 4 KiB, so its rows do not compare with the first table's.

| | `fec2033` | Then | |
|---|---|---|---|
| The nine jobs at 125% | 1.05 (1.02 to 1.24) | 1.06 (1.06 to 1.10) | Within the range |
| At 50% | 2.20 (2.16 to 2.57) | 2.23 (2.20 to 2.28) | Within the range |
| At 25% | 6.26 (6.22 to 6.92) | 6.26 (6.19 to 6.28) | The same |
| Cold sequential read, GB/s | 1.75 (1.26 to 1.83) | 1.81 (1.29 to 1.90) | Within the range |
| Write and `fsync`, GB/s | 0.66 (0.59 to 0.91) | 0.61 (0.57 to 0.77) | Within the range |
| 4 KiB and `fsync`, p50 in ms | 1.97 (1.80 to 2.14) | 1.93 (1.75 to 2.09) | Within the range |
| One `write` of 8 KiB on `/rack`, µs | 39 (38 to 42) | 65 (56 to 69) | 1.7x |
| Empty files made in a second | 22,500 (21,100 to 22,600) | 7,100 (6,600 to 7,200) | 3.2x |
| Files of 4 KiB made in a second | 12,000 (11,900 to 12,500) | 4,400 (4,000 to 5,400) | 2.8x |
| `tar x`, seconds | 0.50 (0.40 to 0.51) | 2.16 (2.11 to 2.29) | 4.3x |
| `ls -lR`, five times | 0.36 (0.34 to 0.37) | 0.88 (0.78 to 1.00) | 2.4x |
| `rm -r` | 0.34 (0.30 to 0.37) | 0.40 (0.32 to 0.43) | The ranges overlap |
| 50 times `run -- true` | 1.05 (1.03 to 1.16) | 1.23 (1.13 to 1.24) | Slower in each pair, by 7 to 17% |

The host was noisy in one run of `fec2033`'s nine jobs, which is the top of those three ranges. A program that writes one file and keeps unlocking another [now waits for a commit each time](bugs/unlock-published-one-file.md).

## Availability

- A compute node that hears neither the managers nor the names group for 7 s kills its jobs, and a requeue can wait 8.5 s for that.
- A restarted replica waits for more of its peers, and a new rack's storage nodes for the managers.
- One error of its disk takes a memory node out of service. A compute node that keeps a recalled lease loses its jobs.
- A silent node that has a file mapped, or a silent login machine that has it open for reading and writing, holds up its other writers until its locks are freed.
- `recover` ends all running jobs.
- `RWF_APPEND` on `/rack`, and SQLite's WAL mode on two nodes at once, are refused.
- Compute nodes need Linux 6.16. A login machine's writes are slow before 6.18 or without a loop device, and its `sync` waits for the rack.
- A truncation waits for a dead node that both wrote and read the file, until that is fenced.
- A job whose slow faults keep another user from a folder is killed after about 2 s, and one that is slow there in another way after 10. That can strike an honest one.
- Losing two of a group's disks at once ends all running jobs and mounts.
- A memory node with a very slow disk leaves service for 30 s to 5 minutes at a time.
- LMDB, too, works on one machine at a time, and a login mount needs `CAP_DAC_READ_SEARCH`.
- A program that another machine overwrites gets `SIGBUS`. A compute node that holds up a writer loses its jobs after an outage of 2.6 s.
- A drain waits for every job that has run a step on that node, and for its `run` commands' readers.
- A group that is found to have gone back ends all running jobs and mounts.

## Formats

The protocol, and the disks of storage nodes and managers, have all changed. Old disks were refused, and nothing converted them. For today's way, see [the changelog](../CHANGELOG.md#before-you-upgrade).
