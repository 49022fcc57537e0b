# `chattr` on a changed file hung a node's files

**Found by.** An independent test of the file client, by a model.

**How it showed.** A job called `FS_IOC_SETFLAGS` on an open file that another machine had rewritten. The call never returned, the job could not be cancelled, and another user's `ls -l` on that node hung too.

**Cause.** Linux takes the inode's lock for that call, and then opens the file again to send it. Our `open` waited for a forced `setattr`, which needs the same lock.

**Fix.** Nothing is read through such a handle, so it is opened with no revalidation. It is known by its flags, which lack `O_LARGEFILE`. Only a 32-bit program's own `open` does so too, and its call's number tells it apart.
`FS_IOC_FSSETXATTR` and `file_setattr` take the same way.

**Tests.** `setting_the_flags_of_a_file_that_another_machine_has_changed_is_refused_at_once`. It was not run without the fix, which leaves a process that cannot be killed.

**Cost.** A login mount that cannot see its callers' pids takes a 32-bit `open` for reading without `O_LARGEFILE` for such a handle. Other machines' writes then show in it within a second, and not at once.

**Later.** With that fix, the `ioctl`'s open no longer asked for the file's attributes. A read just after it could then still find the file empty, from another machine's truncation a moment before. That is within the second that an open file may lag, but the
first script relied on it. The open now asks again, and still leaves the kernel's copy alone.
