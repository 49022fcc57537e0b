# A step was only its tasks' process groups

**Found by** an independent test of the clients, by a model.

**How it showed.** A program under `timeout` outlived its step's time limit, and wrote into the next step's file. So did a cancelled task behind a cut link, after its `srun` had returned. `--signal` reached a wrapper, and not its program.

**Cause.** On the first node, signals went to the tasks or their process groups. `SIGKILL` went to a relay itself, whose death was taken for the end of its tasks.

**Fix.** `srun` is a subreaper, and a step is its descendants. Every signal goes to all of them, as in Slurm 24.05 (`_handle_signal_container`). What the tasks leave ends with the node's last task, and `srun` waits until it is gone.
A relay passes `SIGKILL` on, and ends when the other node confirms, or with the job as `NODE_FAIL`. It becomes a relay before it sends the program.

Two things needed care. A shell's `srun program > >(tee log)` makes `tee` a child of `srun`, so children in the process group of `srun`, and those that it had at its start, are not the step's.
And a list of pids misses a child that is just being forked, so a process group that is wholly the step's is still signalled as one.

**Tests.** Those in `slurm/step_processes.rs`. `signals_reach_the_same_processes_on_every_node` demanded that a task's children get no signal, and now demands that they do.

**Cost.** A subreaper's children are not lean, so a step's short processes stop in the supervisor about twice as often. That was not timed. A daemon that a step starts on the first node now ends with the step.

**What remains.** If `srun` itself gets `SIGKILL`, the kernel kills only the tasks' process groups on its node. A second process for each step could kill the rest, but only after the caller has seen `srun` end, and at a cost to every step.
