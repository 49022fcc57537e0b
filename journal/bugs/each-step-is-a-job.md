# On a job's other nodes, each step is a job of its own

**Found by.** An independent test of the queue and of Slurm's commands, by a model.

**How it showed.** In five ways, with no fault but in the last. A file that one step left in `/tmp` or `/dev/shm` was gone in the next. Three steps held 330M of a `--mem` of 150M. A node held 210M of a `--cache` of 32M.
A second, overlapping step waited for ever once all of the rack's memory was reserved. A step waited while the managers had no quorum.

**Cause.** `srun` submits a child job for each other node, with the job's whole `--mem`. The job can lend that only once.

**Fix.** None yet. The cure is one sandbox for each of a job's nodes, which steps enter as `srun --jobid` does. That changes signals, accounting, drains and upgrades, and was not attempted.
Smaller changes were judged by reading, and each is worse. Passing on `--cache` makes overlapping steps wait for each other's cache. Lending the memory twice breaks other jobs' reservations. Failing a waiting step would fail steps that only take turns.

**Test.** The five that [the known issues](../../docs/known-issues.md) name, which are expected to fail.

**Cost.** None.
