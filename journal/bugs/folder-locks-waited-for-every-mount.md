# Locks on folders waited for every login machine, and lost every turn

**Found by.** Independent tests of files, and a record of clients' requests.

| How it showed | Cause | Fix |
|---|---|---|
| One mount with a round trip of 0.6 s kept every job from locking any folder | Every mount was asked, and each question was withdrawn after a second | Only mounts that may have the folder open are asked. A try at the lock has a number, under which late answers count |
| `flock -n` beside a silent mount outlived `SIGKILL` | It waited for the grace time, and had no interrupt | Doubt refuses it after 3 s, or after a second if a signal has come |
| A job never got a folder that login programs queued for | The mount only tried the lock, so it was never among the kernel's waiters | For a job that waits, the mount waits in the kernel too, and keeps the lock until the job's next try |
| After `umount -l`, a program got a lock that a job had | A failure to copy the lock passed for "a program here has it" | The two are told apart, and the `open` fails |

**Who is asked.** A mount announces a folder before it lets a program open it, and the answer says whether a job has the lock. Its heartbeats list the open folders, and count the openings, so that an older list cancels no
announcement. A new leader asks every mount until it has such a list, and so does any leader until the rack has version 16 (`leader/folder_users.rs`).

**Tests.** Those in `files/folder_locks.rs`, and `a_job_locks_a_folder_that_a_slow_login_machine_has_open`.

**Cost.** Each `opendir` on a login machine takes a round trip to the metadata service, which [the first design](folder-locks.md#login-machines) had avoided. The lock can lie unused for up to a second between a program's unlock and a waiting job's next try,
and for up to five if that job's node has died. Four messages have new optional fields.

**Not chosen.** Keeping the rack's lock while the mount waits. Another job's shared `LOCK_NB` would be refused although nobody held the lock exclusively.

**What remains.** Jobs that hand a folder's lock straight to each other can still keep a login program waiting, since its mount may never see the lock free.
