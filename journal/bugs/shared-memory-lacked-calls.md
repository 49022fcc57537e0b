# `SHM_LOCK`, extended attributes and reopening a memfd did not work

**Found by.** An independent test of the pager, by a model.

**How it showed.** A locked segment was evicted. `setxattr` in `/dev/shm` gave `EOPNOTSUPP`. Opening `/proc/self/fd/N` with a memfd's own flags gave `ENOTDIR`. `MAP_SHARED_VALIDATE` with `MAP_ANONYMOUS` succeeded.

**Cause.** Shared memory is files of ours, and nobody had given them these. A memfd is made with `O_TMPFILE`, which stays among its flags.

**Fix.** A locked segment's file is pinned. Attributes in `user.` are kept and saved. `O_TMPFILE` is taken out of an open that names a shared file's descriptor. The mapping gives `EINVAL`.

**Test.** `shared_files_take_the_calls_that_tmpfs_takes` and `shared_memory_stays_on_its_node_while_it_is_locked`. Of the first, only the first case was seen to fail.

**Cost.** Attributes can take 4 MiB of a shim's memory. A job that has any cannot be saved until its rack's upgrade is complete. `F_GETFL` still shows `O_TMPFILE`, and a move ends `SHM_LOCK`.
