# A client that was killed with its watchdog could not die

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Every process of a loaded rack was killed at once, as `systemctl stop` did to a compute node. Monitors and the login mount each kept one thread in state `D`, and so did the programs that used their files.
That thread kept the node's port and disk, so the node could not be started again. Under a load of reads, locks and appends, it happened to all three clients at the first try.

**Cause.** The kernel ends a connection when `/dev/fuse` is closed, which takes the exit of every thread that shares the descriptor table. One was in a call on its own mount, whose answer a killed thread owed.
Or the last thread was closing the table, which held a file of that mount, and waited for the answer to its `flush`.

**Fix.** Every thread that calls the mount has a table of its own. A compute node or mount that starts aborts the connections of killed ones, which it finds in `fdinfo`, and so do `up`, `start` and `down`.
The compute node's unit has `KillMode=mixed`, so that the watchdogs outlive the monitor; we have not run that under systemd. With the same load, none of 42 killed clients lingered.

**Tests.** `a_client_that_calls_its_own_mount_dies_completely_though_its_watchdog_is_killed_with_it`, `a_monitor_that_runs_ahead_dies_completely_though_its_watchdogs_are_killed_with_it`.

**Cost.** Each such call starts two threads, where it started one.

**Still open.** A thread that drops pages must write to `/dev/fuse`, and waits for the pages' reads. On Linux 7.3 a signal ends that wait. On older kernels the process lingers until one is started again
(`a_client_that_drops_pages_dies_completely_though_its_watchdog_is_killed_with_it`, expected to fail there). A limit on each request's time [killed healthy jobs](shim-killed-with-its-node.md) when it was tried for shims.
