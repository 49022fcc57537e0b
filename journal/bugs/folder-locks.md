# A lock on a folder let two nodes in

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** `flock FOLDER COMMAND` on two nodes ran both commands at once, and nothing failed.

**Cause.** FUSE has no lock request for directories, so each kernel granted the lock by itself.

**Fix.** The supervisor traps `flock`. For a directory of the rack's, it has the program make an `ioctl` on that descriptor instead, which the file client serves as it does a file's lock.

**Test.** `a_flock_of_a_folder_holds_among_jobs_on_all_nodes`.

**Cost.** Every `flock` of a job stops in the supervisor. A program with a seccomp filter of its own, which might kill it for that `ioctl`, gets `ENOLCK` for a folder.

## Login machines

`flock` calls the file system only if its file has a method for that, and FUSE's directories have none (`fs/locks.c`, `fs/fuse/dir.c`). A login machine has no supervisor, and neither `inotify` nor `fanotify` has an event for locks.
So its folder locks let jobs in, and the other way round. We had thought that no fix was possible, since a mount can neither serve the call nor refuse it. But it can take part in its kernel's locking.

**Fix.** A job takes the rack's lock, and the leader then asks every login mount to take the same lock in its own kernel (`directories/lock_mirror.rs`). If a program there is in the way, the job gives the rack's lock up, and fails or tries again after 20 ms to 1 s.
A mount needs its descriptor only while one of its programs has the folder open. Otherwise it notes the folder, and takes the lock before it answers the next `opendir`. A new mount lists the locked folders first.

A heartbeat says whether its session is a mount's, so nothing new is stored. A new leader waits for each session that might be one until it has heard from it.

| Not chosen | Why |
|---|---|
| Asking the rack at each `opendir` | A round trip for each folder of a `find` |
| Keeping the rack's lock while the job waits | A login program that shares the lock may be waiting for a job that wants to share it too |
| `EAGAIN` for `LOCK_NB` while a mount is silent | It would call a free folder locked |

**Tests.** `files/folder_locks.rs`.

**Cost.** A job's lock or unlock of a folder asks every login mount. While one is silent, a lock waits until its session ends, and an unlock for a second. [That has changed since](folder-locks-waited-for-every-mount.md).

## What remains

Between two login machines neither mount hears of the call (`a_flock_of_a_folder_on_a_login_machine_keeps_another_login_machine_out`, expected to fail). A mount could only lock every open folder that another machine has open too, which would report free folders as locked.

A `LOCK_NB` can be refused for a few milliseconds too long: while a job's attempt is being turned down, and on a login machine just after a job has closed the folder without unlocking it.
