# A lock on a folder let two nodes in

**How it showed.** `flock FOLDER COMMAND` on two nodes ran both commands at once, and nothing failed.

**Cause.** FUSE has no lock request for directories, so each kernel granted the lock by itself.

**Fix.** The supervisor traps `flock`. For a directory of the rack's, it has the program make an `ioctl` on that descriptor instead, which the file client serves as it does a file's lock.

**Still open.** A login machine has no supervisor, and its kernel tells FUSE nothing, so a folder's lock there holds only among its own processes. We see no way to learn of it.

**Tests.** `a_flock_of_a_folder_holds_among_jobs_on_all_nodes`, and, expected to fail, `a_flock_of_a_folder_on_a_login_machine_keeps_jobs_out`.

**Cost.** Every `flock` of a job stops in the supervisor. A program with a seccomp filter of its own, which might kill it for that `ioctl`, gets `ENOLCK` for a folder.
