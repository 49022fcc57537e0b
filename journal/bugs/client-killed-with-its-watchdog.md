# A client that was killed with its watchdog could not die

**How it showed.** Every process of a loaded rack was killed at once. A compute monitor and a login mount each kept one thread in state `D`, and so did the programs that used their files.

**Cause.** That thread was in a call on its own mount, whose answer a killed thread owed. It keeps `/dev/fuse` open, so the connection never ends. Only the watchdog outside aborts it.

**Still open.** A limit on each request's time [killed healthy jobs](shim-killed-with-its-node.md) when it was tried for shims, and requests here may wait for as long as the storage nodes are away.
Not yet tried: making such calls from a process that does not have the device. That would not cover the threads that drop pages, which must write to it.

**Test,** expected to fail. `a_client_dies_completely_though_its_watchdog_is_killed_with_it`.
