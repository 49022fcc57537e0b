# The mix under frequent checkpoints

Checkpoints [had killed jobs for memory](bugs/checkpoint-killed-its-job.md), so we ran each job of the mix with little to spare: `sbatch -c4 --checkpoint-every 0:03`, and a `--mem` of 1.25 times its native peak.
That peak is the larger of its largest process's resident size and the sampled sum of its processes' proportional sizes. Each run had new data at full scale, and a new rack on the job's own four CPUs of a crowded host.

All 18 runs completed with the native output, and no checkpoint was refused. The first nine were made with d183e28f, before [files were saved ahead of the pause](bugs/frozen-for-a-silent-machine.md). No job was made to resume.
The times are single runs beside other work, so they show nothing about speed.

| Build | Job | Seed | Native peak | Reported peak | Native time | On the rack | Checkpoints |
|---|---|---|---|---|---|---|---|
| Before | sort | 486924296 | 703M | 716M | 10 s | 12 s | 3 |
| Before | polars | 261702552 | 2037M | 1940M | 7 s | 14 s | 3 |
| Before | matmul | 998684296 | 865M | 865M | 8 s | 13 s | 2 |
| Before | xz | 1020820797 | 612M | 764M | 14 s | 19 s | 5 |
| Before | duckdb | 888098558 | 2528M | 2625M | 12 s | 31 s | 6 |
| Before | sqlite | 261762806 | 574M | 575M | 7 s | 8 s | 2 |
| Before | pagerank | 28332776 | 505M | 505M | 4 s | 8 s | 2 |
| Before | jvm | 393054703 | 796M | 903M | 16 s | 17 s | 3 |
| Before | pool | 452364762 | 1497M | 1291M | 8 s | 31 s | 6 |
| After | sort | 387201336 | 699M | 705M | 10 s | 13 s | 3 |
| After | polars | 126657828 | 1947M | 1533M | 11 s | 26 s | 4 |
| After | matmul | 475603944 | 865M | 867M | 7 s | 14 s | 3 |
| After | xz | 880264811 | 612M | 764M | 19 s | 25 s | 5 |
| After | duckdb | 564345589 | 2637M | 2448M | 14 s | 51 s | 9 |
| After | sqlite | 676341540 | 581M | 584M | 11 s | 15 s | 3 |
| After | pagerank | 443802853 | 505M | 505M | 5 s | 9 s | 2 |
| After | jvm | 831696561 | 986M | 900M | 15 s | 22 s | 5 |
| After | pool | 858098203 | 1491M | 1290M | 9 s | 31 s | 5 |

Both times, `xz` was reported within 1M of its `--mem`. We suspect huge pages that it hardly uses, but did not check.

## At a 25% cache, while nodes are killed

Each job then ran at full scale with 6bcdcc23, as `sbatch -c4 --checkpoint-every 0:03`, with a cache of 25% of its native peak and a `--mem` of 1.5 times that, rounded up to whole GiB.
It had a new rack of two compute and three memory nodes. One memory node got `SIGKILL` once the job had a checkpoint, or its fourth in the last four rows. The job's compute node got it seconds later. Neither came back.
`sk-bench survival` kills no memory node, so a script did this, with the data and the native digests that `sk-bench` had made.

All nine completed with the native output, and all nine resumed from a checkpoint. None began again. Two second runs, of `pool` and `matmul`, were stopped unfinished to save CPU time.

| Job | Seed | Native peak | Cache | Memory node killed at | Compute node killed at | Ended at | Checkpoints seen |
|---|---|---|---|---|---|---|---|
| sort | 1498353937 | 699M | 174M | 4 s | 7 s | 259 s | 59 |
| polars | 488005544 | 1904M | 476M | 9 s | 12 s | 113 s | 20 |
| xz | 4271172290 | 611M | 152M | 5 s | 9 s | 227 s | 55 |
| sqlite | 2740415716 | 577M | 144M | 4 s | 7 s | 382 s | 92 |
| pagerank | 1819510864 | 503M | 125M | 4 s | 5 s | 241 s | 55 |
| matmul | 1568947110 | 856M | 214M | 18 s | 19 s | 174 s | 34 |
| duckdb | 3602099389 | 2536M | 634M | 26 s | 28 s | 599 s | 77 |
| jvm | 2975621349 | 973M | 243M | 21 s | 25 s | 802 s | 140 |
| pool | 1559214494 | 1508M | 377M | 18 s | 19 s | 853 s | 121 |

Up to five of these racks shared eight CPUs, on a host whose load was 170 to 360, so the times show nothing about speed. That also put every kill in the first ninth of its run: no job resumed from a late checkpoint.
`matmul` was told for a while that fewer than two memory nodes were up. We suspect that a starved one was thought dead, but did not check.

## With kills late in the job

[A script](the-mix-under-checkpoints.py) now makes such runs, and kills at seeded points: once anywhere in the job, and once in its last third. Each time a memory node gets `SIGKILL`, and within 2 s the job's compute node. Both are then started again.

```sh
taskset -c 0-3 journal/the-mix-under-checkpoints.py target/release/splitkernel /var/tmp/mix-data --seed 160102 --scale 0.4 --runs 2
```

That ran 2fb28045 with a checkpoint every 2 s, a 25% cache, and the whole rack on four CPUs that other racks shared. The data had 0.4 times the benchmark's size.
**All 27 runs gave the native output:** for each job one with no kill, and the two below. The table gives the share of the job's work that was done when its compute node was killed.

| Job | Native peak | Cache | First run | Second run |
|---|---|---|---|---|
| sort | 279M | 69M | 52%, 80% | 58%, 79% |
| polars | 847M | 211M | 29% (began again), 97% | 61%, 67% |
| matmul | 355M | 88M | 20% (began again), 93% | 76%, 81% (began again) |
| xz | 263M | 65M | 73%, 77% | 11% (began again), 74% |
| duckdb | 927M | 231M | 75%, 83% | 42% |
| sqlite | 231M | 57M | 47%, 67% | 26%, 57% |
| pagerank | 201M | 50M | 2% (began again) | 14%, 64% |
| jvm | 442M | 110M | 36%, 70% | 26%, 44% |
| pool | 606M | 151M | 51%, 80% | No kill |

The job resumed after 27 of the 32 losses of its node. Four of the other five came in its first 2.6 s, around its first checkpoint. The fifth came 0.7 s after a resume, when [it may have none](../docs/checkpoints.md#after-a-failure).
The points are shares of the first run's time, which varied with the host's load, so three runs ended before their last kill. The script now repeats such a run.
Its first version took a job that was still being restored for one that had begun again. Its eight runs of three jobs, with seed 160101, gave the native output too.
