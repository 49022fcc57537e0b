# A crash never ended

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two compute monitors of a build with a bug had panicked, and were still there an hour later, with their ports and mounts. No signal ended them.

**Cause.** Before it writes a core file, even one of no size, Linux waits until every thread has stopped, and lets none exit. One thread was in a call on its own mount, which no signal ends.
The watchdog would have aborted that, but it is woken by a thread's exit.

**Fix.** A process that has a watchdog is not dumpable, so a crash kills its threads as `SIGKILL` does. Nor is a shim, whose job hung in the same way, with nobody told.

**Tests.** `a_client_that_crashes_dies_completely_even_while_it_waits_for_its_own_mount`, `a_shim_that_crashes_while_it_waits_for_itself_ends_its_job`.

**Cost.** Compute monitors, shims and login mounts leave no core files. A panic's message is still logged.
