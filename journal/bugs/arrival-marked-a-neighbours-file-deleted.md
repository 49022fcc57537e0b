# An arriving job made a neighbour's program look deleted

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A job that still ran a replaced program came to a node where another ran the new one. The second's `/proc/self/exe` then ended in "(deleted)", and it failed to start a worker.

**Cause.** To give the old file its old name, the rebuild dropped that name from the kernel's cache, which all jobs on a node share.

**Fix.** If the name leads to a file that is open on the node, the old file gets it with `~` added.

**Test.** `an_arriving_job_leaves_its_neighbours_program_its_name`, whose script failed in three runs of three before.

**Cost.** One look-up for each removed file in `/rack`. The arriving job then sees the `~` in `/proc`.
