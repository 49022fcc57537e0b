# A shim that was killed with its whole node could never die

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** After `SIGKILL` to all of a compute node's processes at once, as `systemctl kill` or the end of a pid namespace sends it, shims and their jobs stayed in state `D` for ever.

**Cause.** A shim's thread that drops or reads pages of its own `/dev/shm` waits for the mount's threads, and no signal ends that. The kernel ends a connection when its last descriptor closes,
and that very thread holds it. The monitor and the zygote abort such connections, but were dead too.

**Fix.** A monitor that starts aborts the mounts of all killed shims on its machine. Failing that, the kernel does, once a request has waited 18 hours (`FUSE_REQUEST_TIMEOUT`, at its longest; we saw it work at 15 s).
A job that still runs when its mount is cut off is killed with a reason, where it used to get `EIO` or `SIGBUS`. And the zygote has a session of its own: if it was stopped when the monitor died, `SIGHUP` ended it too.

**Tests.** `a_shim_that_was_killed_with_its_monitor_and_zygote_ends_when_its_node_starts_again`, `a_shim_that_is_stuck_closing_its_files_ends_when_its_node_starts_again`,
`a_job_whose_shared_memory_is_cut_off_is_killed_with_a_reason`, `a_zygote_that_is_stopped_when_its_monitor_dies_is_not_hung_up_on`.

**Cost.** A job whose shared memory waits 18 hours for a second copy is killed.

**Still open.** Until the node starts, the dead processes linger, and systemd waits out its `TimeoutStopSec` for them first. We tried a timeout of two minutes. That killed live jobs, whose write-backs
wait for as long as the managers have no quorum, and the kernel lets nobody renew a request or change the timeout. Another process to write the abort is killed with the rest.
A second descriptor for the notifications would let the first close, but that fails only the requests that were read, and a write-back may be queued.

On Linux 7.3 a shim that only evicts died by itself in 14 kills of 14. What stays is a read that fills a private mapping of a shared file, or the closing of that file if it is dirty. Its thread cannot simply have descriptors of its own, as a file client's do:
closing a copy of that file's writes all of the file back.

`a_shim_that_waits_for_itself_ends_though_its_monitor_and_zygote_are_killed_with_it` is expected to fail. It gives the shim such a dirty file, and so shows the bug in every run.
