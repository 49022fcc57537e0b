# Nobody noticed that a shim had been killed

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** In about one of 75 crashes of a shim, its job stayed `RUNNING` and did nothing, until it was cancelled. The job had a private mapping of a shared file with dirty pages. `SIGKILL` did the same.

**Cause.** The monitor learnt of a shim's death from its socket, or from the job's pid 1, which dies with the shim's first thread. The last thread to exit closes the files,
and closing that mapped one waits for the shim's own `/dev/shm`. If the first thread was the last, neither sign ever came, and so nobody aborted the mount.

**Fix.** A shim has a lifeline, as the monitor does: a pipe whose write end is held by an idle thread with no other descriptor. The monitor ends the job when it closes.

**Test.** `a_job_ends_though_the_first_thread_of_its_killed_shim_is_left_to_close_its_files`. It holds that thread at its exit, and stops the job's pid 1. At first it left the order to the scheduler,
and could also pass because a node of another rack, as it started, freed the shim.

**Cost.** A thread and a pipe for each job.
