# Two mounts in pid namespaces let both machines into one LMDB

**Found by.** An independent test of mapped files, by a model.

**How it showed.** Two login machines each ran `splitkernel mount` in a pid namespace of its own, for programs outside it. Both got into one LMDB, and 134 synced increments gave a count of 74.

**Cause.** A login mount recognises a database's index by its locks, and by the locker's mappings in `/proc`. FUSE calls a thread outside the mount's namespace 0, and we took that for one that maps nothing.

**Fix.** Such a thread counts as mapping a file that it locks like an index, if the kernel has any page of the file (`files/databases.rs`). A database looks at its index as soon as it has mapped it.

**Test.** It made the calls of LMDB and SQLite, and failed before.

**Cost.** On such a mount, a file that is locked like an index and only read is taken for one too, so a second machine can get `EBUSY`.

**Left.** The mount cannot see such programs' system calls either. So by the code, their truncations take no turn, and their `stat` collects no stores. It also [missed their `RWF_APPEND`](unseen-programs-lost-appends.md).

**Not chosen.** Refusing to mount in a pid namespace, which would stop `splitkernel up` in every container.

**Replaced.** Such programs [can now only read](unseen-programs-lost-appends.md), so this guess and its test are gone.
