# A lock on a folder let two nodes in

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** `flock FOLDER COMMAND` on two nodes ran both commands at once, and nothing failed.

**Cause.** FUSE has no lock request for directories, so each kernel granted the lock by itself.

**Fix.** The supervisor traps `flock`. For a directory of the rack's, it has the program make an `ioctl` on that descriptor instead, which the file client serves as it does a file's lock.

**Still open, and why no fix is possible.** On a login machine a folder's lock holds only among that machine's processes, as on NFS.
`flock` calls the file system only if its file has a method for that, and FUSE's directories have none (`fs/locks.c`, `fs/fuse/dir.c`). There is no supervisor there, and neither `inotify` nor `fanotify` has an event for locks.
So the mount can neither serve the call nor refuse it. It could only hold a lock of its own on every open folder, whenever another machine has that folder open too.
But it would not hear of a `LOCK_NB` that this turned away, so an unlocked folder would be reported as locked: another wrong answer, and a more common one.

**Tests.** `a_flock_of_a_folder_holds_among_jobs_on_all_nodes`, and, expected to fail, `a_flock_of_a_folder_on_a_login_machine_keeps_jobs_out`.

**Cost.** Every `flock` of a job stops in the supervisor. A program with a seccomp filter of its own, which might kill it for that `ioctl`, gets `ENOLCK` for a folder.
