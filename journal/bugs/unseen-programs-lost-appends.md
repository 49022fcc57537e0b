# A mount in a pid namespace misplaced the writes of programs outside it

**Found by.** A review of the file client's code, by a model.

**How it showed.** `splitkernel mount` ran in a pid namespace of its own. For a program outside, `pwritev2` with `RWF_APPEND` was taken for an overwrite at the end that the mount's kernel knew, which may lack other machines' appends.
With `RWF_NOAPPEND`, a write to offset 0 succeeded and went to the end.

**Cause.** FUSE passes on only the descriptor's flags, so we look at the thread's call in `/proc`. A thread outside the namespace is called 0, and a failed look counted as a plain `write`.
A mount that had another namespace's `/proc` looked at the wrong threads altogether.

**Fix.** Thread 0 is treated [as io_uring is](flags-of-asynchronous-writes.md): its write is judged by its offset, and gives `EINVAL` if it could land in the wrong place. A mount refuses to start unless `/proc` is its own namespace's.

**Taken back in part.** An independent test, by a model, then had a plain `O_APPEND` write refused beside a reader, probably since the kernel's size rose after it had chosen the offset. So a write by such a descriptor is always appended again,
also with `RWF_NOAPPEND`. `a_mount_that_cannot_see_its_programs_appends_no_write_that_says_not_to` is expected to fail. The same race could make an `RWF_APPEND` look like an overwrite, which has not been seen.

**Tests.** `a_mount_that_cannot_see_its_programs_refuses_a_write_that_could_be_misplaced` and `a_mount_refuses_to_start_with_the_proc_of_another_pid_namespace`. Both failed before.

**Cost.** For programs outside the mount's namespace, each write at a file's end without `O_APPEND` waits for a commit, and gives `EINVAL` if another machine has just changed the size.
