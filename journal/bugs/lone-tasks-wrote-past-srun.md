# A step's only task wrote past `srun`

**Found by** independent tests of a data engineer's scripts and of the clients, by models.

**How it showed.** `srun sort -o /dev/stdout >> results` emptied `results`. Two `srun -n1` side by side tore each other's rows. A reader that was busy suspended a step's time limit.
`srun -o /tmp/out` in a batch job left no output and status 0, and `-o runs/%j/out` failed for want of its folder.

**Cause.** A lone task got the descriptors of `srun` itself. Where `srun` did copy, it wrote on its only thread. The check for `/tmp` was skipped on purpose, since a later step could read the file.

**Fix.** Every task prints to pipes, unless a file is named for it or its node, as in Slurm 24.05 (`slurmstepd/io.c`). Writes, and `srun`'s own messages, are made on other threads, one at a time for each file.
An output file in `/tmp` or `/dev/shm` is refused everywhere, as the manual said. Missing folders are made with mode 0755, as Slurm makes them. `-o -` no longer makes a file of that name.

Pipes brought a hang of their own: a caller that terminates `srun` and waits without reading. So if its tasks have died of such a signal, `srun` gives up on a reader that takes nothing for 3 s, and ends with that signal's status. At first it did so after any `SIGTERM`, which cost a task that saved its work its last rows.

**Tests.** Those in `slurm/step_streams.rs`. In `steps_that_run_side_by_side_tear_none_of_each_others_rows`, one writer leaves its row unfinished until the other's is in the file.

**Cost.** A lone task's output is copied once more. A prompt without a newline needs `-u`, and output and errors may change places, both as under Slurm. A script that had `srun -o /tmp/FILE` must write `> /tmp/FILE`.

**Not done.** A lone task still reads the input of `srun` itself. With a pipe, its job could get no checkpoint until the input had ended.
