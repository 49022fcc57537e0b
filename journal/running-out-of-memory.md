# Running out of memory, and growing

## The problem

A job that outgrew `--mem` was killed whole. Under Slurm the kernel kills the largest process in the job's cgroup, so Nextflow's wrapper lives to record status 137 and retries with more. A script with an `EXIT` trap recorded nothing here.

The kernel cannot choose for us. It sees only cached pages, and with a small cache the largest process may have the fewest of those.

## Choosing and killing

The cache's verdict used to be final. Now it is a state, in which the job's faults wait. Without that wait a process that takes a gigabyte a second would run far past the room that the rack has promised it.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Who kills | The pager has the sizes, but knows no small process | The supervisor. It also knows whether the job is frozen, and a kill then would make a checkpoint differ from its job |
| How the monitor learns | A count in the shim's last status is lost if the shim is stuck, and the job would be `COMPLETED` | A datagram to pid 1 before the kill. Pid 1 passes it on before it reports the end |
| When the next victim is due | **Wrong guess:** as soon as the first is dead and the total has not fallen. A child that had filled a shared mapping died, and its parent followed 160 ms later, since the news of the freed mapping had yet to come. That showed only on a host with a load of 100 | Only after a new verdict, which waits for such news |
| A victim that waits for a lock that a held fault keeps | Holding every fault would end in the whole job's death | After 200 ms the others may take 32M and 1/64 of the reservation more |
| A script that ignores the kill | Its status 0 would pass for an answer, which was the old reason to kill the whole job | The state is `OUT_OF_MEMORY`, and 0 becomes 1 |

## Growing

A reservation is a number at the managers, in the cache, and in each write to a memory node. No page has to move when it rises.

| Option | |
|---|---|
| Ask ahead, at seven eighths of the reservation | Not built. The cache's running total counts forked processes' pages again for each, so it would reserve for nothing. Only the verdict is exact |
| **Ask at the verdict** | Each step stalls the job for one entry in the managers' log. At a quarter a step, 1G becomes 200G in 24 steps, and at most a fifth of the last reservation is unused |
| Wait for room for ever | Two growing jobs could each wait for the other's memory. So a refusal is final after the grace time. Silence is no refusal, since running jobs must outlive the managers |
| Show the job its `--mem-max` as its RAM | Java and DuckDB would then plan on memory that nobody has promised |

**A second wrong guess:** that the memory nodes need not know. One that is short of DRAM ends a job of which it holds more than the reservation. On a rack of two, that killed a job as it waited to grow, a few megabytes over.
So the memory nodes are told an eighth and 48M more, for a job that has a `--mem-max`, has been raised, or has run out.

The new size is kept among the job's terms, and not in its start. So a requeued job has room for its checkpoint.

## A slight excess that is soon freed

A test hung in one run of four on a busy host. Its child took the job to about 234M of 220M and ended at once, and nobody was killed.
**Wrong guess:** that a leniency or a low count had outlasted the three earlier kills. Pages that may hold only zeros are doubted until they are evicted, and faults wait for that only beyond
a sixteenth of the reservation (`may_be_far_outgrown`), here 233.75M. So the child raced the verdict. Eight racks ran at once, on two CPUs each:

| The job's size | Runs with a kill |
|---|---|
| 234M, freed at once, on the last release | 15 of 16 |
| 224M or 234M, kept, with and without earlier kills | 11 of 11, within 0.61 s |
| 249M, freed at once, with and without earlier kills | 8 of 8 |
| 214M, kept for 8 s | 0 of 2 |

The margin stays, since without it a job that fits would wait for evictions whenever guesses took its count over. The test now keeps the slight excess, and frees a larger one at once.
