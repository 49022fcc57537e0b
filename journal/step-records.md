# Step records, `salloc` and `mpirun`

## The problem

`sacct` had one line for each job. Snakemake's efficiency report keeps only lines such as `40.0`, so it was empty. `reportseff` takes memory only from
steps' lines, so it said 0%. There was no `salloc`, and `mpirun` on two nodes stopped at `srun --external-launcher`.

## How `srun` tells its node

`srun` is an ordinary process of the job. These ways were weighed by reading the code, and only the last was built.

| Way | Why not |
|---|---|
| A call through the job's relay socket | A connection to the outside voids the job's checkpoint, and an open one refuses a move. Steps on one node do neither today |
| Records in the steps' ledger file | That is in the job's scratch folder. A write there can fail late at a quota, which fails the job |
| Only the shim's samples of `/proc` | A step shorter than the interval would have no line, and no sample has an exit code |
| A writable file of the monitor's | One more mount at the start of every job, with or without steps |
| **`getxattr` on `/proc/meminfo`,** which the monitor serves | One call with no descriptor, and no cost to a job without steps. A note must fit in a name's 255 bytes |

## What a peak is

`wait4` gives the peak of a task's largest process, which the supervisor already corrects for evicted pages. For `bwa | samtools sort` that is too low, and a user
who asked for so much would run out of memory. So while a step runs, the shim also sums each task's processes, by the sizes that the out-of-memory killer uses.
The record has the larger of the two. The sum counts shared pages twice, so it is cut to the job's peak. Cutting `ru_maxrss` too was wrong: a small process is only sampled for
the job's peak, and a brief task of 20M then showed as 9M.

The script's own peak needs no survey. If the job's exact peak rises while no step runs, it is the script's.

## Where the records live

Each node puts its own into its report of the job or sandbox, so they move, resume and are archived as the other figures do. `sacct` joins them, as it did for CPU time.
The managers hold reports in memory, so the records have a bound (256 steps, or 16 in an array's task), and count against the history's bytes. A hidden file on the storage
nodes would lift the bound, at the price of a second kind of record to expire and to authorise.

## `salloc`

Slurm runs the command on the login machine. Here every `srun` from there would be a visit, of which a user has 64 on a node, and `mpirun` would have to be reachable from the jobs.
Run inside the job, the command is a batch script with a terminal, and needs no new path at all.

`--mem=0` means all of a node's memory, and a node here has none of its own. Reserving the rack's would stop every other job, so the job starts at the default and grows.
