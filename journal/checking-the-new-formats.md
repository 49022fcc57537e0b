# Checking the new formats and the fixes beside them

Named fields, the conversion of format 7, the leader's decisions, the archive, rack ids, pids and the fixes for signals and files all arrived together.
They were read independently of their authors, for ways to break them, and each suspicion was tried on a running rack. The host was very busy, so no limit on time was judged.

## What reading found

All six were new, and all are fixed.

| Bug | Kind |
|---|---|
| `sort -o /dev/stdout` and `srun -o /dev/stdout` emptied a job's output file, and the job succeeded | Lost data |
| A program that opened `/dev/stdout` and went back to its header had that appended | Wrong answer |
| A paged process read [an old `status`](bugs/old-status.md), in two ways | Wrong answer |
| Files with under 64K of dead bytes were never compacted, so a rack of small files stayed full | Stopped rack |
| An `up` that refused an old rack had already changed its `rack.toml` | Stopped rack |

## What clients' records found

Nothing, as usual. Three runs of the second checker, with the seeds 9104, 9213 and 9327, had 109 faults and 133,075 operations, and no violation but late answers.
They preceded the fixes to output files and `status` above.

These held too: four busy or full racks of format 7 that were stopped or crashed and then converted; 751 jobs and 40,000 cancelled tasks under kills and pauses of the leader,
each run and recorded once; compaction beside truncation and kills; and 14 crashes of all managers and storage nodes.

## Tests that became looser

| Test | How | Why it stays so |
|---|---|---|
| The audit's count of reclaimed inodes | It leaves out `/logs/archive`, and so cannot see a leak there | The archive's files come and go by themselves |
| The second test of a drain in `slurm/steps.rs` | The job holds the draining node, and so would choose it anyway | A job now holds all its nodes. `of_two_nodes_that_take_no_jobs_a_step_gets_the_one_whose_drain_waits_for_its_job` has since been added, and tests the choice |
| `both_groups_disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one` | It restores the rack's own `rack.toml` | That file now says which rack it is |
| A write by io_uring with `RWF_NOAPPEND`, on a login machine | It expects `EINVAL`, and not the right place | The kernel does not pass the flag on |
| Eight promises of `semantics` | They are not run [while their job is frozen](parking-and-freezing.md) | Two differ under a freeze, three cannot set themselves up, and three were too slow. The slow ones want a cheaper freeze |

Another promise failed under freezes in 3 runs of 24, and once without them on a very busy host: a `write` gave `ECONNRESET` in place of the bytes that it had sent. By reading, the reset comes between our look at the socket
and the rest of the call, which no further look can rule out. The cure would be to give the count, and keep the error for the thread's next call on that socket. It is a known issue.
An ordinary test keeps the case that is fixed, in which the `write` is waiting for room.

The audit of snapshots used refused jobs to lengthen the managers' log. A refusal is no longer logged, so it now uses jobs that are admitted and cancelled at once.

## The nine jobs

`sk-bench slowdown --caches 25 --pairs 1` ran three times for each build, alternately, on a quiet machine with 32 cores, with one set of data for all six runs. Every output was right.

| Build | Geometric means |
|---|---|
| `ee1418c` | 6.40, 6.35, 6.40 |
| `85cf6c9` | 6.37, 6.12, 6.34 |

So these changes neither cost nor gained anything there. Single jobs varied by up to a half between runs of one build.

## Not tried

A view is now about four times larger, and goes to every node and shim at each epoch. That was not tried with 128 nodes or on a narrow link.
The upgrade under load has run only between builds of one protocol version, with the range of versions changed in a copy of the binary.
