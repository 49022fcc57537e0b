# Signals reached other processes on a job's other nodes than on its first

**Found by** an independent test of the queue and Slurm's commands, by a model.

**How it showed.** `scancel -s STOP` left the second node's task running. `-s USR1` killed that task's children. At the time limit, a program in a process group of its own got no `SIGTERM` there.

**Cause.** Pid 1 sent the plain signal to the step's `run` command. That could not catch some signals, and could not know whom the others were for.

**Fix.** Pid 1 tells that command what it has done, in the value of a real-time signal, and the other node's pid 1 does the same. Sending from `scancel` to each node would have missed `--signal` and time limits, and orders from the manager would have made those depend on a quorum.

**Test.** `signals_reach_the_same_processes_on_every_node`, which failed before.

**Cost.** None was measured.
