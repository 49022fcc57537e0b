# Rebuilding a job in a new shim

**The problem.** [A move](moving-jobs.md) needs the job's kernel state on another node. CRIU cannot attach to a job of ours, and reads evicted pages as zeros. A prototype had moved real programs with ptrace alone,
but as root, and with no filter, agent, anchor or real pager.

## Who makes the calls

| Option | Verdict |
|---|---|
| Shells that are root, and give that up last, as in the prototype | Every field of a manifest would have to be checked against the user's rights, and one that was missed would give root |
| The shim makes pipes and sockets, and hands them over | They would carry root's credentials, and be charged to the shim |
| **The first process becomes the user, and then does everything** | Chosen. The kernel does the checking |

Three things seemed to need root, and did not. Pid 1 already sets `ns_last_pid`, so a plain `clone` gets a chosen pid, and the filter can go on refusing `clone3`. `PR_SET_MM_MAP` needs a capability only to change
`/proc/PID/exe`, and executing the old program does that instead. A file with no name is lent by the shim, and opened again by the process.

The plan was to rebuild in the same shim first. That would have needed code to empty a shim, and could have leant on state that it left behind. So a rebuild always has a fresh shim.

## Digests

The plan was to fetch them from the memory nodes, and check them against a hash. They are in the checkpoint file instead, at 13 bytes a page. That needs no query and no second check.
By arithmetic the file is then 3 MB for each GB, which the storage nodes must take within the pause. That has not been timed for a large job.

## Sleeps

A sleep, a `poll` and a timed futex wait go on by `restart_syscall`, from a block that nobody can read. The prototype gave `EINTR` when it met that call.
We note the call at its first interruption. A rebuilt thread makes it again with an interruption pending, which returns at once and leaves a real restart block, so nothing has to be followed afterwards.
Trapping every sleep would give exact deadlines, but every job would pay. So a sleep that does not ask for its remaining time can last longer, once.

The first version put the shortened time in the argument for the remaining time. `sleep 1` then never ended while its job was rebuilt every 100 ms, through 965 rebuilds.

## `st_dev`

The kernel numbers each FUSE mount as it likes, and `find` and `rm -r` give up when a folder's device changes. A resumed job's `stat` calls are trapped and corrected, at two stops each.
The rules are in its one main filter, and not in a third, since the supervisor counts filters to tell whether a program has its own.

## Sockets

A TCP connection within a job is made again between the same ports. A rehearsal does that while the original holds them, so between two nodes on one host the target always declines.
It was tried only with a temporary patch that killed the original first, and has no test. A socket's name in `/tmp` worked there too, but a rehearsal shares `/tmp` with the original, so that is now refused.

## What was measured and found

Nine programs at 8% of their sizes were moved 230 times, on a busy host, by a build with little optimisation. Two thirds of those moves were of `pool`, which has five processes.

| Step | Least | Median | Worst |
|---|---|---|---|
| Describing | 4 ms | 24 ms | 139 ms |
| Flushing | 5 ms | 40 ms | 441 ms |
| Writing the file, of 0.15 to 7.6 MB | 8 ms | 39 ms | 107 ms |
| Rebuilding | | 37 to 136 ms, by program | 225 ms |

Fifteen programs of the mix and hard groups gave their native output. But `pool` and `build` did not finish within two minutes when they ran only 150 ms between moves, and did once the moves stopped.
Each move empties the cache, and nothing prefetches what was cached. The everyday group was not run.

The differential fuzzer printed 112,833 lines across 83 moves before it was stopped, and one differed from Linux. It tells removed files apart by their names in `/proc`, and one that has been opened by its number is called `/` there.
It also found that `mlock` fails on a locked mapping that is inaccessible, which made the target decline.

A review found four wrong answers, each from taking what the kernel shows for all that it knows. A stopped `ITIMER_PROF` was started. A `flock` that only a mapping kept open was lost.
A FIFO that had never had a writer polled as ended, and a spent one-shot epoll entry fired again. The first two are now kept, and the others refused.
