# An archive of jobs

**The problem.** The managers' state held the only record of a job, and is bounded by a count. So [records and logs vanished](bugs/vanishing-accounts.md) after three days.
A year at the reference load is 2.2 million jobs, which a replicated state in memory should not hold.

## Where it runs

| Option | Verdict |
|---|---|
| New state in the names group | It would be in three nodes' memory and in every snapshot, which is the same problem |
| Files, which the manager's leader writes and reads | The manager would have to know files, a dead manager's session would hold up the reclaiming of space, and a large query would take the leader's time |
| Files, served by compute nodes, as logs are | `sacct` and the removal of logs would need a compute node, and take CPUs from jobs |
| **Files, served by any storage node** | Chosen. Copies, repair and scrubbing come free, and no stored type of the storage nodes changes. The price is that they now answer users, for this one service |

## Exactly once

| Option | Verdict |
|---|---|
| Number the records, and append on condition that the file ends at the last number | The numbers go back when the managers' log loses its end. A damaged tail would stop all appends |
| Append to one open file, and seal it now and then | A sealer that is slow can remove the file after a later append to it was confirmed |
| **Immutable files, appended at least once; readers drop duplicates** | Chosen. Two servers can do anything at once, and at worst make a duplicate. An attempt's id and time of submission identify it |

The managers keep only the ids of the unarchived jobs, and build the records when they send them. Copies would make one `scancel` of an array with a long comment add 160 MB to the state in one entry.

## Age

| Option | Verdict |
|---|---|
| A record's date against the clock | One leader whose clock is years ahead deletes everything. One that is years behind has its records deleted at once |
| The same, with the horizon moving no faster than twice real time | It still deletes by a wrong clock, only slowly, and needs a rule for the first reading |
| **The rack's running time** | Chosen. It uses no date. A rack that was off keeps everything longer, which harms nobody |

The first version had the leader send the clock's new value. If the storage nodes' disks were lost meanwhile, that would have made a new archive old at once. So it sends the reading that it saw and the time since, and a clock that has gone back does not move.

Logs expire by their records, and not by their files' times. So a log's age counts from its job's end, and that of a running job is never removed.

## At the bound

While the archive cannot be written, the managers must either grow, refuse or forget. They do each in turn. Refusing comes before forgetting, since a record cannot be made again, and without storage nodes no new job could run anyway.

## Figures

One rack on four CPUs of a busy machine, built at `opt-level = 1`, with 200,000 cancelled tasks of arrays. Such records have no report, so those of real jobs are about twice as large, and compress less.

| | |
|---|---|
| `sacct -S 2020-01-01`, three runs | 1.3, 1.4 and 1.6 s |
| The same with three dates and the user in each line | 2.0 s |
| `jobs ID` and `logs ID` of the oldest job | 0.03 s each |
| The archive, on each storage node | 1.3 MB |
| The managers' leader after 50,000, 100,000 and 200,000 jobs, and after the queries | 62, 74, 80 and 82 MiB |
| Its followers | 46, 51, 54 and 54 MiB |

With 200,000 full records over 30 days, each with a report and random figures (`rack/slurm/month.rs`), `sacct` with eight columns took 2.2, 2.3 and 2.7 s, and 0.5 to 0.7 s for a user who has a tenth of them.
That was also at `opt-level = 1`, on eight CPUs, before any segments had been merged.
