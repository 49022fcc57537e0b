# Overlapping steps outside their job's nodes wait for each other

**How it shows.** A job on one node starts a server on another with `srun --overlap ... &`, and then its client there. If the job and the server have reserved most of the rack's memory, the client never starts. After 3 s its `srun` says that it waits for memory.

**Cause.** Each such step is [a child job](what-sandboxes-missed.md#what-remains) with the job's whole `--mem`. The managers see no deadlock while the server runs.

**What we tried.** Under Slurm, a step with `--overlap` waits for no other. So we had such a step fail after 5 s, with the sizes and the cure, if it would not fit beside its own job and that job's steps on an otherwise empty rack ([the patch](../patches/failing-crowded-out-steps.patch)).
That ended the wait. But an independent test, by a model, started six independent steps of 4 s in the background, with room for two at a time. They had taken turns before. Now only four ran, and the script's plain `wait` exited with 0.
Work that is missing from a completed job is worse than a wait that explains itself, so the patch is not in use. From outside, a step that will end cannot be told from a server that will not.

| Other ways | Why not |
|---|---|
| Have the leader fail it at once, if only such jobs run | The same steps would fail. So would one that follows another before the managers have heard of that one's end |
| Let it share the server's reservation | Each is held to its own `--mem`, so together they could use twice what the rack has promised |
| A sandbox on that node, which overlapping steps share | This would let them run, as under Slurm, and is the likely cure. It needs a rule for when that sandbox ends, or its memory stays reserved until the job's end. Not tried |

**Test.** `overlapping_steps_outside_their_jobs_nodes_do_not_wait_for_each_other` is expected to fail.
