# A shim that was killed with its whole node could never die

**How it showed.** After `SIGKILL` to all of a compute node's processes at once, as `systemctl kill` or the end of a pid namespace sends it, shims and their jobs stayed in state `D` for ever.

**Cause.** A shim's thread that drops or reads pages of its own `/dev/shm` waits for the mount's threads, and no signal ends that. The kernel ends a connection when its last descriptor closes,
and that very thread holds it. The monitor and the zygote abort such connections, but were dead too.

**Fix.** The mount asks the kernel for a timeout on requests (Linux 6.14), of four times `grace_seconds` and at least 15 s. The kernel then aborts the connection by itself.
If that, or anybody, cuts off the mount of a job that still runs, the job is killed with a reason. It used to go on, and get `EIO` or `SIGBUS`.

**Tests.** `a_shim_that_waits_for_itself_ends_though_its_monitor_and_zygote_are_killed_with_it`, `a_job_whose_shared_memory_is_cut_off_is_killed_with_a_reason`.

**Cost.** A job whose shim alone is stopped for two minutes, while it waits for shared memory, is killed. The dead processes still linger for that long.

**What would not do.** Another process to write the abort is killed with the rest. A second descriptor for the notifications lets the first close, but that fails only the requests that were read, and a write-back may be queued.
