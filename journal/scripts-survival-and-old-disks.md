# Old bugs' scripts, the nine jobs under faults, and old disks

A model made these checks of 0.5.0, on 3df8e4c0 and on the final build, bbbd6730. They found no lost data and no wrong answer, and one regression, [a stall](bugs/wait-for-a-holder-stalled-a-writer.md), which the final build has fixed.
**All nine jobs passed both of their tests only at a quarter of the benchmark's size.** The load of the host's 32 CPUs was 70 to 430, so the times show nothing about speed.

## The scripts of fixed bugs

These are the 183 scripts about storage, jobs, the queue, operators, users, security, guards and this release's issues. They ran on 3df8e4c0, six to eight at once on eight CPUs. 154 held as they are.

| The other 29 | Why they did not hold | Then |
|---|---|---|
| 21 about the queue, and one about the advised `--mem` | They expect one line for a job from `sacct`, which now lists steps too, as the changelog says | All 50 scripts that call `sacct` held with `-X` added |
| A job's second node dies; a step outlives its dead job | They look for a step among the jobs | Copies that find the second node in another way held |
| Jobs write to a site's file system | It must set `[site_folders]` | A copy that does held |
| 20,000 jobs wait for a drained node | Timed out after 420 s beside other scripts | Held unchanged in 165 s, on four CPUs of its own |
| `run` reports output that a full rack lost | Filling the rack took over 90 s, twice | With a longer limit it held in 295 s, and beside it on 0.4.0 in 307 s |
| `chmod` under a snapshot stops no storage node | Its renames took over 100 s, twice | With a longer limit it held in 319 s, and beside it on 0.4.0 in 339 s |
| One cut between shared machines stalls no job for over 3 s | **A regression:** 6.3 s | See below |

The last script then held three times unchanged, as on 0.4.0, which would have passed for crowding. A copy that judges both ends of the cut showed the cause:

| Build | Runs of the copy | Over 3 s | Longest stall of any job |
|---|---|---|---|
| 0.4.0 | 8 | 0 | 2.0 s |
| 3df8e4c0 | 7 | 5 | 4.9 s |
| The fix, less optimized | 5 | 0 | 2.7 s |
| bbbd6730, on CPUs that a benchmark shared | 3 | 2 | 4.6 s |
| bbbd6730, on four CPUs of its own | 5 | 0 | 2.6 s |

With the fix the script itself held three times. In the final build's two misses the longest stall was on the compute node that had no cut. We blame the shared CPUs, but did not trace them.
On CPUs of its own, the job at the cut still stalls a little longer than on 0.4.0: 1.4 to 2.6 s, against 1.0 to 1.4 s.

## Moved every second, and killed

`sk-bench survival --scale 0.25` ran on bbbd6730, with a 25% cache and new data. Two racks shared eight CPUs. **All 28 runs gave the native output, none of 225 moves was refused, and all nine killed jobs resumed.**

| Job | Moves | That run took | With checkpoints | Killed at | That run took |
|---|---|---|---|---|---|
| sort | 33 | 49 s | 22 s | 20.0 s | 32 s |
| polars | 5 | 9 s | 5 s | 3.7 s | 18 s |
| matmul | 11 | 19 s | 10 s | 6.0 s | 33 s |
| xz | 13 | 19 s | 12 s | 10.7 s | 23 s |
| duckdb | 47 | 84 s | 56 s | 36.3 s | 67 s |
| sqlite | 24 | 35 s | 24 s | 1.8 s | 46 s |
| pagerank | 51 | 80 s | 119 s, and 44 s in a run that ended before its kill | 44.3 s | 62 s |
| jvm | 15 | 25 s | 22 s | 14.7 s | 43 s |
| pool | 26 | 46 s | 28 s | 2.1 s | 50 s |

At full size, on 3df8e4c0, only `polars`, `matmul` and `xz` were run. All nine runs were right, with 100 moves and no refusal. Two jobs resumed. `polars` was killed after 2.0 s, and began again.

## A memory node and then the compute node killed

[This script](the-mix-under-checkpoints.md#with-kills-late-in-the-job) ran each job under `sbatch`, with a 25% cache and a checkpoint every 2 s. **All 39 runs that ended gave the native output,** 20 of them with no kill.
The table gives the share of the job's work that was done when its compute node was killed. Semicolons part the runs.

| Job | bbbd6730, a quarter of the size, seed 171301 | 3df8e4c0, full size, seeds 160801 to 160803 |
|---|---|---|
| sort | 34%, 56% | 53%, 57% |
| polars | Near its end (began again); 52%, 52% | 40%; 37% |
| matmul | 33%, 61% | 16%, 74% |
| xz | 59%, 91% | 95%; 77%, 92% |
| duckdb | 58%, 78% | 26% |
| sqlite | 39%, 73% | 25%, 87% |
| pagerank | 6%, 92% | 7%, 37% |
| jvm | 6%, 77% | Stopped in its first run, for lack of time |
| pool | 8%, 72% | The same |

The job resumed after 32 of the 33 losses of its node. We did not trace why `polars` had no valid checkpoint. The kills are timed by an earlier run, so the changing load moved some that were meant for the last third.

## The runs at full size that failed

We first tried the final build at full size, with three racks on eight CPUs. None of five runs ended:

- `survival` of `jvm`, and the script's run of `pool`, stopped because their racks' managers had no leader, in one case for 100 s. All three racks had lost a leader, and got one again in the same second.
  So we blame a stall of the host, probably of its disk, which is an inference. Soon afterwards 23% of its CPU time was being stolen.
- We stopped the other three after four to eight minutes, to have time for all nine at a smaller size. They were `pool` and `sqlite` while being moved, and the script's `jvm`.
  The first two had spent over 40% of their time on paging, and had got only 29 and 13 s of CPU time. Whether they end in 600 s on a quiet host is not shown.

## Disks of earlier releases

| Release | In CI | Tried here with its real binary, and opened by both builds |
|---|---|---|
| ee1418c, format 7 | `saved_racks.rs`, on a stopped and a crashed rack that its binary made | Not again |
| 547c64a2, format 8 | **No test runs its binary or opens its disks** | The script of `a_killed_rack_of_the_last_release_keeps_its_files_and_its_queue` held, and so did a stopped and a crashed rack |
| 396d2f9b, format 8 | That test, and two upgrades under load, in `old_racks.rs` | A stopped and a crashed rack held |

A copy of `scripts/save-old-rack` made the stopped and crashed racks. The crashed ones have consensus snapshots, lagging replicas and a queue. Unlike those of format 7, their managers' logs did not end in an uncommitted entry.
Files, records and logs were compared with what the old release had shown: at first, after the loss of each manager and storage node, and after a restart. The queue then gave the expected outputs.
