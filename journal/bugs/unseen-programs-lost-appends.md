# A mount in a pid namespace misplaced the writes of programs outside it

**Found by.** A review of the file client's code, by a model.

**How it showed.** `splitkernel mount` ran in a pid namespace of its own. For a program outside, `pwritev2` with `RWF_APPEND` was taken for an overwrite at the end that the mount's kernel knew, which may lack other machines' appends.
With `RWF_NOAPPEND`, a write to offset 0 succeeded and went to the end.

**Cause.** FUSE passes on only the descriptor's flags, so we look at the thread's call in `/proc`. A thread outside the namespace is called 0, and a failed look counted as a plain `write`.
A mount that had another namespace's `/proc` looked at the wrong threads altogether.

**First fix.** Thread 0 was treated [as io_uring is](flags-of-asynchronous-writes.md): its write was judged by its offset, and gave `EINVAL` if it could land in the wrong place. A mount refuses to start unless `/proc` is its own namespace's.

**Taken back in part.** An independent test, by a model, then had a plain `O_APPEND` write refused beside a reader, probably since the kernel's size rose after it had chosen the offset. So a write by such a descriptor was always appended again, also with `RWF_NOAPPEND`.

**Fix.** No guess is right, so a login mount gives thread 0 `EROFS` for every change, and logs why once. That includes writes and locks by a descriptor that a program inside has passed on.
The guesses for such threads' writes and [databases](unseen-programs-shared-a-database.md) are deleted.

**Tests.** The two on pid namespaces in `files/login_mounts.rs`, and `a_mount_refuses_to_start_with_the_proc_of_another_pid_namespace`. All failed before.

**Cost.** A container that mounts the files for its host must share the host's pids. Programs inside it, or in namespaces below the mount's, are not affected.
