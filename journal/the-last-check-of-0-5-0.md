# The last check of 0.5.0

This is an independent check of `181a3d38`, by a model that wrote none of its code. It recorded what clients sent and got back through 854 faults, on new seeds, and judged the records against [the promises](../docs/promise-list.md).
**It found no lost data and no wrong answer. Four of its 13 runs failed, all for waits, and the time limits did not hold.** No seed was run again.

**The machine was overloaded, which the check was meant to avoid.** Up to five racks ran side by side on 24 of 32 CPUs, each on CPUs of its own, and other racks on the rest. The load was 60 to 360.
The hypervisor took a quarter of the CPU time in one early sample, and 4% on average later, with peaks of 29%. So these runs neither show that the time limits hold on a quiet machine, nor that they do not.

## The checkers

| Checker | Load | Faults |
|---|---|---|
| `sk-audit` | [Its own](../docs/internals/checking-promises.md#the-audit), with the options below | As listed below |
| `history`, the [second checker](../docs/results/audit.md) | Files, locks, memory, batch jobs, snapshots, quotas, accounts, checkpoints, moves and suspensions. Our copy is mended for its [short writes to a pipe](checking-the-fixed-build.md#what-broke) | Kills, restarts, empty and old disks, pauses, cuts, packet loss and drains, often of a machine with several roles |
| `newest`, the third checker | Jobs that grow under `--mem-max`, keep small files in `/tmp` and append to a site folder, while they are moved, suspended and enlarged. Steps of `sbatch` and `salloc` on two nodes, which pass tokens on through `/tmp` and `/dev/shm`. One folder that three nodes and a login mount fill, list and empty | Those of `history` |

The last two are not in this repository. We made 11 false edits of a true record of `newest`, and it found each. None were made for the others this time.
Each count of faults includes a last crash or power loss of the whole rack, and restarts of nodes that were kept out for failing often.

## Every run of the final build

| Checker | Seed | CPUs | Load and faults | Faults | Operations | Result | Over a time limit |
|---|---|---|---|---|---|---|---|
| `sk-audit` | 190100 | 7 | Moves, checkpoints and steps. A quarter of all its kinds of fault | 27 | 26,972 | **Failed:** `NoHang` 10 times, `OneSickMachine` 11 | Waits of 37 to 111 s before the first fault. Then 11 of up to 4.4 s, under a throttle and a cut |
| `sk-audit` | 190120 | 7 | The same, with a quota. Mostly whole domains | 19 | 17,250 | **Failed:** `NoHang` 10 times, `FiveSeconds` once | Waits of 36 to 107 s before the first fault. A death in a frozen domain was reported after 5.14 s |
| `history` | 190140 | 4 | Heavy. All kinds | 29 | 32,487 | **Failed:** R3, twice | R2 333, up to 44.2 s; F17 16, up to 29.9 s; J5 18, up to 12.5 s |
| `history` | 190160 | 3 | Light. All kinds, aimed at checkpoints and moves | 30 | 18,668 | **Failed:** R3, three times | R2 50, up to 41.7 s; F17 2, up to 19.1 s; J5 11, up to 16.6 s |
| `newest` | 190180 | 3 | All kinds | 43 | 17,372 | Held | R2 50, up to 39.6 s |
| `sk-audit` | 190220 | 7 | Moves, checkpoints and steps. An upgrade from `396d2f9b`, with four downgrades | 24 | 9,803 | Held | None |
| `sk-audit` | 190200 | 7 | Steps, seals, and too little DRAM. Mostly brief faults of memory nodes | 28 | 20,624 | Held | None |
| `sk-audit` | 190201 | 7 | Steps and a trusted network. Brief faults | 31 | 24,345 | Held | None |
| `sk-audit` | 190221 | 7 | Steps, snapshots, a quota and a small file cache. Old and empty disks, power loss | 42 | 29,671 | Held | None |
| `sk-audit` | 190300 | 14 | Moves, checkpoints and steps. Sick machines, full and failed disks, and two memory nodes at once | 19 | 47,963 | Held | None |
| `history` | 190240 | 4 | Light. Brief faults and partial cuts | 191 | 132,714 | Held | R2 15, up to 4.5 s; F17 1, up to 11.1 s; J5 4, up to 5.7 s |
| `history` | 190260 | 3 | Light. Brief faults, aimed at checkpoints and moves | 182 | 100,329 | Held | R2 19, up to 7.8 s; F17 1, up to 9.4 s; J5 1, up to 8.0 s |
| `newest` | 190280 | 3 | Brief faults, and long pauses of memory nodes | 189 | 74,961 | Held | R2 2, up to 3.6 s |

Operations are those on files, and for `history` also rounds of loads and stores. `sk-audit` had no `--busy-host`, and judges the 3 s only for sick machines and failed managers. The other two list every late answer, and do not fail for it.

**After the first five runs we changed the plan.** They made about 15 faults a minute between them, too few for 500. So the later runs, but for 190300, have mostly brief faults and lighter loads, which are easier on the time limits.

## What broke

**All five racks nearly stood still for their first two minutes,** whatever their faults. The audits had made none yet, and one checkpoint took 12 s to write out its pages. That accounts for all 20 of `NoHang`, and for one R3, a `link` that took 48 s.
Racks on the other CPUs lost their leaders together for 100 s, just afterwards. We blame the host, since separate racks stalled and recovered together, and since the later runs of the same binary began normally. **That is an inference:** we had recorded no steal for those minutes.

**Four checkpointed jobs did not end within the checker's 300 s** (R3), in which each was given 39 to 58 orders to move, suspend, resume or save. All four had completed by the run's end. The checker did not judge their whole output.

**The second and third checkers listed 523 late answers,** 480 of them in their first three runs. A second slow spell, about five minutes in, also struck all racks together. We traced none of them.
The one audit that had 14 CPUs, 190300, kept every limit through its sick machines. Its longest file operation there took 2.7 s.

## Earlier runs, of `3df8e4c0`

Three short audits on a quieter machine, with seeds 170201 to 170203 and 22 faults in all, found no violation. The runs below tried out the commands, on four CPUs that they shared with compilers and other racks, at a load of 90 to 300.

| Checker | Seeds | Faults | Result |
|---|---|---|---|
| `history` | 180101 | 19 | Held. R2 was missed 5 times and J5 once |
| `newest` | 180111, 180113 | 1, 22 | Held. R2 was missed twice |
| `sk-audit` | 180220 to 180224 | 23 in all | Held |
| `sk-audit`, an upgrade | 180300 | 0 | **Failed:** one client was too slow for the first step to begin |
| `sk-audit` | 180301 | 11 | **Failed:** 33 findings, all waits, of up to 12.3 s |
| `sk-audit` | 180302 | 9 | **Cut short** by our deadline. Its partial record breaks nothing else |
| `history` | 180340 | 2 | **Failed:** R3 10 times, and the rack was not whole 92 s after a cut. 112 late answers |
| `history` | 180341 | 7 | **Failed:** four jobs did not end in time, and the checker killed two clients after 180 s (C1). 152 late answers |
| `history` | 180342 | 2 | **Cut short** by our deadline, with R3 9 times and 163 late answers. One client was killed after 180 s, and one lost its mount as the rack was taken down (C1) |

The last six were our mistake. We ran both checkers on the same four CPUs. The scheduler shares CPUs by session, and each of the audit's nodes has one, where all of `history`'s nodes have one between them. Its storage nodes took 1.4 s to answer each other.

## What directed tests found

These were found in changes before they were merged.

| In | Found |
|---|---|
| Moves off short nodes | With `move_jobs_after_seconds = 0`, two jobs were moved five times in 12 s, since a moved job's refill counted as a shortage. Fixed |
| Failing an overlapping step that finds no room | Of six steps that only queued behind each other, four ran, and the job succeeded. The change was dropped |
| [Relaying `ptrace`](relaying-ptrace.md) | A debugger could attach to an agent. Fixed. Otherwise `gdb` and `strace` gave the native answers on evicted pages, beside forks, threads and kills of memory nodes. `gcore` wrote only 13 MB in 90 s, and one suspension under `strace -f` was refused |
| [Links from a cache](python-environments.md#links-from-a-cache) | No wrong count of links. Four machines that linked from the same folders made about 30% fewer rounds than before, in two runs, but the builds were not optimized alike. Two that were made 105 and 110 rounds, against 110 and 115 before |

We also confirmed as no less strict the new forms of `a_store_over_a_write_that_has_yet_to_return_is_kept` and of two tests that stop an agent.
Giving `syncfs_reports_stores_that_were_lost_before_it_began` four tries would have weakened it, so it runs alone instead.

## What is not covered

- A quiet machine, real machines, `recover` on the final build, and 42 of the audit's 90 kinds of fault.
- Site folders on NFS: ours was a local folder. `mpirun`, debuggers, `on_end` and unasked moves.
- Whether a memory node that returned from a brief silence fetched only what it had missed. Clients cannot see that.
- Steps and the shared folder beside full disks or power loss, in `newest`. It does not judge what a killed job read.

## The whole test suite

The same code was tested twice by `.ci/run`. The first run passed all 2,868 tests. The second, from a fresh clone, **failed three at their limit of 120 s:**
`fsx_passes`, `a_job_of_many_writers_outlives_a_paused_storage_node` and `a_strangers_sync_hides_no_loss_in_a_databases_log`, which had taken 21, 27 and 44 s.

Until its 2,400th test the second run was as fast as the first. From there on the rack tests took two to three times as long, and a simulation that only computes took 275 s against 177.
So we blame the host, though we recorded no steal. To rule out a hang that repeats, we then ran the three once by themselves. They passed in 16, 24 and 42 s, and `fsx` with the seed that had failed took 14 s. No limit was changed.
A script in `tests/reproductions` that is stopped at that limit leaves its racks running. `scripts/demo` passed in that clone.
