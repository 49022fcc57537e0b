# Measuring slowdown without fooling ourselves

Slowdown is a ratio of two short runs, so anything that taxes one side moves it. These are the choices behind
`sk-bench slowdown`. [The rules](../docs/internals/benchmarks.md) are listed elsewhere.

## What the peak is

A tree's plain PSS counts libraries and mapped input. That would enlarge every cache by data that has a budget of
its own, so the peak is `Pss_Anon + Pss_Shmem`. PSS and not RSS, because the forked pool shares most of its heap at
first: its largest process is 0.5 GB, and the tree is 1.5 GB once reference counts have dirtied the workers' copies.

We first read PSS while the job ran. A walk of five processes takes about 50 ms, which is as long as one of `reports`' workers lives, so its peak came out as little more than the
parent's size. The processes are now stopped for each walk. That enlarges the caches of such jobs, and is no gain of the pager's: compare builds with one `sk-bench` and `--against`.

Reading PSS walks page tables under the job's `mmap` lock. So the peak comes from an untimed run, and timed runs
read the cheap RSS counters unless the job has several large address spaces. The pager's agent shares its process's
address space and would count twice; `kcmp` tells them apart.

## A cold compute node

| Option | Verdict |
|---|---|
| Copy the input to a new name for each run | Only reasoned about. The monitor keeps its pools and connections, so it is not cold |
| Kill and restart the compute node | Only reasoned about. Every speed figure would then depend on fencing, and a run that timed out could leave its pages on memory nodes |
| A new rack for each run | Chosen. It costs a few seconds, and needs only `up` and `run`, so old commits can be measured |

Starting so many racks also kept hitting a bug that one long-lived rack would have hidden: the first writes to a
new rack sometimes failed with `EIO`. The `baseline` commit has it, so with `--splitkernel` the untimed set-up is
tried again, and says so.

## Cold memory in a virtual machine

Our test machine reports free 2 MiB blocks to its host after two seconds, and touching them again is slow. We first
assumed that one pass over memory before the benchmark would do. It cannot: the memory goes cold again at once.

1. **Touch 6 GB before each run, and free it on a timer** (`730bee3`). With the 8 GB of small pages beside it, this
   added 24 s to the first run of a job. That is 0.55 GB/s on eight threads, so the host serialises the work. Whatever
   the job did not take in time went cold, to be paid for again.
2. **Free on demand** (`dbdafa3`, kept). Huge pages are held until the machine's `AnonHugePages` rises, freed half as
   fast again as they are taken, and taken back the moment that a run ends. Small pages stay warm by another trick: one
   page of every MiB stays allocated, so no free block is large enough to report.

Does it matter? For a native run straight after another, we could not show that it does. Polars on a busy host took
4.38, 4.78 and 4.62 s with the first design, and 5.30, 4.60 and 4.33 s with no warming, since the run before had just
freed what it needed. We keep it for the rack's side, where memory nodes touch twice the job's size seconds after a
new rack has started. That case is reasoned from the 0.55 GB/s, not measured.

## Sizing the mix

Sizes were set from native runs alone, before the rack could run a job. Two programs were changed to get there.

- `xz -7` took 23 s on 64 MiB of log, on a busy host. The job now uses the fast match finder, with a 20 MiB dictionary
  for each thread.
- SQLite probed from four threads, through one shared in-memory database, took 29 s with 20 s of system time. The job
  is now the `sqlite3` shell, whose sorter alone has threads.

On a quiet machine the nine take 2 to 5 s, and peak at 0.5 to 2.4 GB.

## Swap

The first version wrote `memory.max` under `/sys/fs/cgroup` on a machine with version 1 cgroups, where that folder is a
tmpfs. The write made an ordinary file, and swap scored 0.96x at half its memory. Limits are now never written by
creating a file. Only the version 1 path has been run.

We expected swap to be slow. Often it is killed instead, long before swap is full. The tables give the number of such
runs, and the best of the others, since "killed" alone would flatter us.
