# Looking inside a running job

**The problem.** A job has a tracer, its own namespaces and no shell, so its owner could learn nothing of it until it ended. The options here were weighed by reading, and only the chosen ones were built.

## Who forks a visitor

| Option | |
|---|---|
| Pid 1 | It has kept only `CAP_KILL`, and has a second thread. Keeping more would weaken every job for the sake of a few |
| A dormant process that every job starts under its filter | One more fork for each job, and one more process for each checkpoint |
| A fork injected into one of the job's processes | It would inherit that program's own filters, limits and descriptors, and the program would get a child that it never made |
| **A process of the monitor's that enters the namespaces** | It costs nothing until it is used |

The visitor installs the filter for itself, and so has a seccomp listener of its own. The supervisor does not track which listener a process descends from: it polls all, and closes those that hang up.
Signals still go through pid 1, which knows how to make one act on all threads of a traced process at once.

## A live core file

A crash's core file reads every page, and then discards those that held only zeros, so that they are not charged. In a live process that would be a wrong answer: a page of a private file mapping
that the program had zeroed would go back to the file's contents. So a live core file never touches an anonymous page of which the pager has no record.
Forking the process and crashing the child would pause it for less time, but would lose all threads but one.

## Steps

Steps have no server. Their tasks' `SLURM_STEP_ID` cannot be read from outside, since that page may be evicted. A file in `/tmp` could be removed by the script, and would outlive a killed `srun`.
So each `srun` has a thread named for its step.

`scancel` with only steps must return before it selects jobs, since an empty list of ids selects all.

## CPU time

A cgroup would count exactly, but not every node has one to give. The shim adds up `/proc/PID/stat` in the survey that it makes anyway, and once more at the end, when pid 1 has reaped everybody.
That file can wait for a process in `execve`, so the thread that enforces bounds does not read it.
