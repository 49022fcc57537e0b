# A checkpoint killed the job that it was to protect

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** Three jobs completed by themselves, and died at their first checkpoint: eight forked workers that read 300M under `--mem=512M`, 400 `sleep`s under `--mem=56M`, and a script with `ulimit -v 50000`.

**Cause.** The flush read pages with `process_vm_readv`, which pins them, and the kernel copies a shared page before it pins it. The other two came from adopting every light process:
the pager charges for page tables, an agent needs 66 MiB of addresses, and a failed adoption ended the job.

**Fix.** A flush of a job that has forked reads through `/proc/PID/mem`, which pins nothing. The first 32 KiB of each paged process's tables are free.
Before any process is adopted for a checkpoint, a move, a suspension or a core file, the supervisor checks the processes' limits and the node's bounds, and refuses if an agent could be missed.
If an agent still cannot be started, its area is unmapped, the process stays light, and the order is refused.

**Test.** `a_checkpoint_makes_no_copies_of_what_forked_workers_share`, `a_checkpoint_adds_nothing_to_the_memory_of_many_small_processes`, and a test of the refusals. All fail on the last release.

**Cost.** That read copies each page twice, and was not timed. A shared page is still sent once for each process. A job with a tight `ulimit -v`, `-d` or `-u` gets no checkpoint, and cannot be moved or suspended.

**What a later test found.** The first margins, which are estimates, refused jobs that the last release had saved, so they were lowered. An inherited seccomp filter could still kill its process as the agent was made, and is now refused first.

Small processes are [no longer paged to be saved](checkpoint-paged-small-processes.md), which ended most of these refusals, and replaced the third test.
