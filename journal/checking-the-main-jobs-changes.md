# Checking the changes to paging, files and Slurm's commands

This is an independent check, by a model, of the commits up to `794025b8`. **Later commits were not checked.** It recorded what clients sent and got back through 51 faults, on new seeds, and judged the records against [the promises](../docs/promise-list.md).
The records show no lost data and no wrong answer. **Three of five runs failed,** all on time limits or on deadlines of the checkers' own. No seed was run again.

## Clients' records

Every rack had four CPUs of a host whose load was mostly 100 to 240, and the build of the `quick` profile. The last three runs shared those CPUs with the mix below. `history` is [the same checker as before](checking-the-fixed-build.md). Each count includes one crash of the whole rack.

| Checker | Seed | Build | Load | Faults | File operations | Result | Over a time limit, and the worst |
|---|---|---|---|---|---|---|---|
| `sk-audit` | 160201 | `d1a0c5d5` | Moves and checkpoints | 9 | 7,275 | Held | None |
| `sk-audit` | 160211 | `86ec4f79` | Those, and steps | 23 | 16,247 | **Failed:** time limits | 7 (4.1 s) |
| `history` | 160214 | `794025b8` | Heavy, and the login mount is paused too | 10 | 7,829 of all kinds | **Failed:** C1 six times, R3 once | R2 248 (23.7 s), F17 28 (37.6 s), J5 20 (13.8 s) |
| `history` | 160215 | `794025b8` | Light, with faults aimed at checkpoints and moves | 9 | 3,521 of all kinds | Held | R2 28 (10.4 s), F17 1 (11.3 s), J5 10 (6.2 s) |
| `sk-audit` | 160216 | From `396d2f9b` | An upgrade, with `--busy-host` | 0 | 1,607 | **Failed** before it had upgraded a node | Not judged |

- **160211: five operations took 3.0 to 4.1 s,** while the leading manager flapped or was cut from the compute nodes. Two of them broke two limits each. Rounds of loads and stores took as long after faults that touched no manager.
- **C1: the checker killed six programs on the login mount,** after 180 s. The two that we traced were still finishing tries of a lock, at several seconds each.
- **R3: a job did not end within the checker's 300 s.** It completed later.
- **160216 gave up waiting for a login mount's client to be served,** while all nodes still had the old build. That client later ended well. So **these records cover no upgrade.**

We blame the shortage of CPUs, which is an inference: no such run was made with an earlier build, or on a quiet machine. In particular, they cannot show whether the new back-offs have slowed a failover.

## The mix under kills

[The script](the-mix-under-checkpoints.md#with-kills-late-in-the-job) ran with a 25% cache and a checkpoint every 2 s. Every run that ended gave the native output, but **only five of the nine jobs were killed on these builds.**

| Build | Seed | Scale | Jobs | Runs | Losses of the job's node, and resumes |
|---|---|---|---|---|---|
| `86ec4f79` | 160212 | 0.3 | sort, polars, matmul, xz, duckdb | 12 | 10; 9 |
| `794025b8` | 160217 | 0.15 | sqlite | 1, and a second that we stopped | None |
| `794025b8` | 160218 | 0.15 | pagerank | One that we stopped after 480 s | None |

`jvm` and `pool` were not reached. Side by side for 40 s, that PageRank missed 4,172 times with `794025b8` and 4,924 times with `2fb28045`, so both builds crawled there.

## What directed tests found

| In | Found | Now |
|---|---|---|
| `d44c81ab` | `down` [lost a suspended job](bugs/down-passes-over-unreadable-settings.md) if no memory node ran | Fixed |
| `04b0882a` | A step found an empty `/tmp` once a failed node was back, if it named that node or used only some of its job's | Fixed, and checked again |
| `1b579364` | A job that had moved while a memory node was away was killed if the other holder then crashed | Fixed, and checked again |
| `7b24e255` | `grep` of an old file in `/tmp` lost it, and failed its job, if a neighbour had since filled the rack | Fixed, and checked again |

Programs that check every page, with threads, forks and remaps, ran beside checkpoints, moves and suspensions on the changes to paging. Nodes were killed and paused, datagrams dropped, a spill disk filled, and racks upgraded from `396d2f9b`. None read a wrong byte.
