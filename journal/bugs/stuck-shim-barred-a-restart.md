# systemd could not start the monitor that would have freed a stuck shim

**Found by.** A review of our assumptions about systemd, by a model.

**How it would show.** [A shim that is killed with its node](shim-killed-with-its-node.md) stays until a monitor starts. Under the packaged unit every start would then fail with `219/CGROUP`, for up to 18 hours.

**Cause.** Read in the kernel's source, and in systemd's at v252 and at its head:

- A monitor turns on `memory` and `pids` in its unit's `cgroup.subtree_control`. The kernel then lets no process into that cgroup itself (`cgroup_migrate_vet_dst`, `EBUSY`).
- After a stop systemd removes the unit's cgroups, and ignores its failure if one still has a process (`unit_prune_cgroup`). So the controllers stay on.
- It puts `ExecStart` and `ExecStartPre` into the unit's own cgroup, and gives up if that fails.

**Fix.** The unit runs `splitkernel clean-up` as `ExecStopPost`. systemd puts that into a child, `.control`, and runs it even if processes have outlived `SIGKILL` (`service_enter_stop_post`).
The command frees the stuck shims. It then turns the unit's controllers off, so that a process which is stuck for any other reason bars no start either.
The kernel refuses that only if a child passes a controller on in turn (`cgroup_subtree_control_write`), and ours never do.

**Not chosen.** `DelegateSubgroup=` starts the monitor in a child, but Debian 12's systemd 252 lacks it. `ExecStartPre` fails as `ExecStart` does.
A shorter `TimeoutStopSec` would mark the stop of a large memory node as failed, since freeing its memory takes a while.

**Tests.** `the_command_that_systemd_runs_after_a_stop_ends_a_stuck_shim`, which takes the command from the unit, and `only_the_command_that_systemd_runs_after_a_stop_turns_the_units_controllers_off`, on plain files. Neither runs systemd or makes a cgroup.

**Cost.** One short process at each stop. With a stuck shim, systemd still waits out `TimeoutStopSec` first.
