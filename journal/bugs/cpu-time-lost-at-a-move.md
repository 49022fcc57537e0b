# Accounts lost CPU time at each move, and that of steps on other nodes

**Moves.** A shim counts its job's CPU time at each survey, which is every one to ten seconds. A move, a suspension or a checkpoint took the last count along, and the next node's began at zero.
So a job that was moved every second could be charged almost nothing. The shim now counts once more when the job is frozen to be saved. That reads one file of `/proc` for each process.

**Steps.** A step on another node is a job of its own, which `sacct` adds to its parent's line. Finding steps takes a search of the queue and the archive, so `sacct` made it only for jobs on several nodes.
But a job on one node may run `srun -N 2` too. The manager knows, since such a step claims its nodes first, and now says so in the job's record.

`a_jobs_cpu_time_is_all_counted_though_it_is_moved_and_suspended_and_runs_a_step_elsewhere` compares `TotalCPU` with the processes' own clocks.
Its first form compared it with a fixed amount of work, and passed without the fix.
