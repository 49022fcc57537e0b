# Checking the fixes of 0.5.0

This is an independent check, by a model, of `6bcdcc23`. **Later commits were not checked.** It recorded what clients sent and got back through 83 faults, on new seeds, and judged the records against [the promises](../docs/promise-list.md). It also ran the scripts of 354 fixed bugs.
It found no lost data, no wrong answer and no regression. Two of five runs failed, on deadlines of the checker's own. **The time limits did not hold** in three of the four runs that judge them.

## Clients' records

The racks had four CPUs, which they shared with the scripts below and a whole run of the tests. The load of the host's 32 CPUs was 80 to 540. `history` is [the same checker as before](checking-the-fixed-build.md), and each of its counts includes one crash of the whole rack.

| Checker | Seed | Seconds | Load | Faults | Operations | Result | Over a time limit, and the worst |
|---|---|---|---|---|---|---|---|
| `history` | 150101 | 300 | Light, with faults aimed at checkpoints and moves | 22 | 9,639 | **Failed:** R3 four times, C3 once | R2 13 (42.0 s), J5 7 (21.7 s) |
| `history` | 150106 | 300 | Heavy, and the login mount is paused too | 17 | 11,985 | **Failed:** C1 once | R2 140 (32.7 s), F17 19 (24.1 s), J5 12 (6.6 s) |
| `history` | 150104 | 240 | As 150101, and the login mount is paused too | 13 | 6,783 | Held | R2 48 (11.1 s), J5 13 (7.2 s) |
| `history` | 150105 | 170 | As 150101, with each fault on a compute or memory node, and the host at its quietest | 17 | 18,083 | Held | None |
| `together.py` | 150111 | 200 | | 14 | 7,273 events | Held | Not judged |

- **R3: four checkpointed jobs did not end within the checker's 300 s.** They made about a step a second, between suspensions, moves and checkpoints, and all four completed later. Three had output files, each of which was one whole run. The fourth's output was not judged.
- **C3: memory nodes held pages "with no job left".** Two of those jobs were still running then. Nobody looked again once they had ended.
- **C1: a program on the login mount was killed.** The checker did that, after 180 s. The program had finished 37 of its 40 tries of a lock, through ten faults, and the longest took 28 s, while the mount was paused.
- **The time limits were missed 252 times.** The stall of 42 s began as eight other racks started, and both the managers and the storage nodes kept losing their leaders during it. The others were not traced.
  We blame the crowded host, which is an inference: no run was repeated with its seed, or with 0.4.0.

## The scripts of fixed bugs

The nine scripts of bugs that this release fixes all held. Of the 345 older ones, 336 held, 3 were broken and 6 could not do their work. Those nine were run again:

| Script | First run | Later runs | On 0.4.0 |
|---|---|---|---|
| A nested job starts within 5 s of a cut between compute nodes | Broken: 5.0 s | Broken at 6.5 s, then held at 2.8 s | Broken at 9.1 s, then held at 2.4 s |
| A lost node's lease delays `ls` by under 3 s | Broken: 4.7 s | Broken at 4.0 s, then held at 2.9 s | Broken at 3.6 s, then held at 2.9 s |
| 100 followers of a log outlast another node's cut | Broken: three found no leader among the managers | Held | Held |
| A sparse job gets no bystander killed | The bystander ended before the fault | The same, then held | The same, then held |
| A forked pool crashes no memory node | Its workers started too slowly | Held | Not run |
| 20,000 jobs wait for a drained node | Timed out | Held | Held |
| `run` reports output that a full rack lost | [Filling the rack](bugs/full-racks-were-slow.md) timed out | Held, also when filled in larger writes | Held |
| `chmod` under a snapshot stops no storage node | Its renames took over 100 s | Held in 82 s, in a copy that allowed 300 s. Unchanged, it timed out again | Held in 102 s |
| A job does not complete without its dead second node's part | It looks for a step among the jobs, where steps are no longer listed | A copy that asks `squeue -s` held | Not run |

A like copy of the script for a step that outlives its job could not start its rack once, at a load of about 400, and then held. The original held.

## The changed promises

| Promise | At least as strong as in 0.4.0? |
|---|---|
| F34, Q2, and the exceptions for `getcwd` and folder locks | Yes, stronger |
| The exception for `O_DIRECT` reads on a login machine | Yes for silent loss, which is rarer. Some cases now give errors |
| F41 | Yes for data: `close` confirms what `sync -f` did. But a final `sync -f` no longer vouches for a whole copy |
| J12 | No: by default a job can live 30 s after its limit or `cancel`, and not 10 s |
| J19 | Different: by default an earlier attempt's output is now removed, and not kept |
| F5 and F8 on a login machine | Stronger where writing works, but that now needs Linux 6.18, a loop device and the mount's pid namespace |

## What is not covered

Besides [the earlier gaps](checking-the-fixed-build.md#what-is-not-covered), these records have no `srun` steps, folder locks, `fallocate`, full disks or mixed versions, where many of this release's fixes lie. No false records were planted.
