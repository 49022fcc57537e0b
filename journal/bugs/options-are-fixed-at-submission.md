# The queue cannot express three things that users ask for

**Found by.** An independent test of the queue and of Slurm's commands, by a model.

**How it showed.** A queued job with `-w a,b` ran on a node that had been added since. An `--exclusive` job shared the larger of its two nodes. `scontrol hold` on a queued `srun` that Ctrl-Z had stopped was lifted by `bg`.

**Cause.** A job records one required node and a list of excluded ones, one number of CPUs for all its nodes, and one hold. A stopped `srun` uses that hold itself.

**Fix.** None yet. Each needs a new field in the stored job and in the answers that older commands read. That was not attempted.

**Test.** The three that [the known issues](../../docs/known-issues.md) name, which are expected to fail.

**Cost.** None.
