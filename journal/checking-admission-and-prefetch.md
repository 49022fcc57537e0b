# Checking the changes to admission and prefetching

This is an independent check, by a model, of the commits from `3c0d5795` to `f079d709`. **Later commits are in none of these records.** It recorded what clients sent and got back while nodes failed, on new seeds, and judged the records against [the promises](../docs/promise-list.md).
No seed of a record was run again. Every rack shared eight CPUs with other racks, on a host of 32 whose load is given below.

## Clients' records

`sk-audit` ran the build of the `quick` profile, with moves and checkpoints. Each of its counts includes one power loss of the whole rack.

The second checker, `newer`, is not in this repository. Its batch jobs check small files in `/tmp` and a growing heap against a model, read leased files that a login mount keeps changing, and append to a site folder.
They begin with `--mem 48M --mem-max 400M`, and are moved, suspended, enlarged and resumed. No read may be older than the last confirmed write, each output must be one whole run, and no line may be in the site folder twice.
Its faults are kills and pauses of 1 to 12 s, of any one node. No false records were planted for it.

| Checker | Seed | Build | Host's load | Faults | Operations | Result | Over a time limit |
|---|---|---|---|---|---|---|---|
| `sk-audit`, with steps | 170101 | `3c0d5795` | 104 to 209 | 21 | 12,923 on files | **Failed:** a time limit | One file operation took 3.9 s, 10.5 s after a compute node's power loss. Rounds of loads and stores took up to 20.9 s, under loss |
| `sk-audit`, an upgrade, with `--busy-host` | 170103 | `396d2f9b` to `3c0d5795` | 132 to 173 | 23 restarts, four of them downgrades, and the power loss | 10,776 on files | Held | None, with 5 s of slack |
| `sk-audit`, with steps and a trusted network | 170104 | `f079d709` | 93 to 195 | 15 | 11,973 on files | Held | None that it judges. Rounds of loads and stores took up to 9.0 s |
| `newer` | 22520 | `3c0d5795` | About 200 | 15 | 1,760 steps; 3 resumes | Held | One read took 18.2 s. It was not traced, and a suspension would count too |
| `newer` | 613072 | `f079d709` | About 170 | 10 | 880 steps; no job lost its node | Held | One read took 3.4 s, likewise |

## The mix under kills

[The script](the-mix-under-checkpoints.md#with-kills-late-in-the-job) ran the four jobs that [the last check](checking-the-main-jobs-changes.md#the-mix-under-kills) had not killed: `pool`, `jvm`, `sqlite` and `pagerank`. It used `3c0d5795`, seed 170102, a scale of 0.15, a 25% cache and a checkpoint every 2 s.
All 11 runs gave the native output. Jobs lost a memory node and then their compute node 9 times, and resumed each time. The same job took from 37 to 359 s, as the host's load changed.

## The scripts of fixed bugs

| Build | Scripts | Held | The others |
|---|---|---|---|
| `3c0d5795` | The nine for the bugs of `396d2f9b` | 9 | |
| `ab631fbf` | 98, for paging, memory nodes, moves and checkpoints | 97 | One could not do its work, since its bystander ended before the fault |
| `2499efdc` | 78, for files, mappings and quotas | 75 | Two lacked a library. One, for racing stores, timed out at a load of over 300. All three then held on `3c0d5795` |

The scripts for storage nodes, the queue, operators, users and security were not run.

## What directed tests found

Programs that check every page, with threads, forks, remaps, shared memory, huge pages and walks down columns, ran beside checkpoints, moves and suspensions. Memory nodes were killed, paused and cut off, packets lost, a spill disk filled, and racks upgraded from `396d2f9b`.
Every line of output equalled plain Linux's. In two runs, at a load of about 340, a job missed the checker's deadline of 90 s, and in one of them the managers gave no answer for a while. That one was run again at a load of 140, with a later build, and held.

These were found in changes before they were merged:

| In | Found |
|---|---|
| [Moving a job off a short node](admitting-by-present-use.md) | A job that listened on a TCP port was moved unasked, and the address that it had published refused connections. On one host the port is taken, so only separate networks show this |
| [Waiting for a neighbour's locks](admitting-by-present-use.md) | A job of 3M that locked 2,000M of untouched memory kept every job with `--cache` off its node |
| Reading runahead's words by plain loads | A program died if its inherited seccomp filter killed or trapped for `sigaltstack`, which only its agent called |

Three suspicions led to nothing. A `shmat` between two moves refuses neither. We found no cycle among the locks of `fd3a56af`.
With `6732b6c3`, two jobs that had locked 260M and one with `--cache 300M` gave right answers through checkpoints and moves. Their node of 400M reported up to 421M in use, though. The third job forks, which [can exceed a cache for a moment](../docs/known-issues.md#delays-and-exceeded-bounds), but we did not trace that.
