# A reader's locks kept writers out

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading. Whoever may read a file can take its 65,536 locks, or 64 once the rack has a million.
The file client's own locks, for mappings, appends and truncations, were then refused too, so the owner got `ENOSPC` from calls that take no lock.

**Cause.** One bound counted both kinds.

**Fix.** Only `flock` and `fcntl` locks are refused. A session has at most a few of the others on a file (`names/locks.rs`).

**Test.** `a_readers_locks_leave_room_for_those_that_writing_takes`.

**And a lock could vanish.** A shared lock that was granted under a lease is stored when the lease is recalled. If the file had no room for it by then, it was dropped unsaid, with those noted after it,
and another node got an exclusive one. At first we made its job fail, and [now it is stored](a-hoard-of-locks-ended-a-job.md).

**Cost.** None. A reader can still keep others' `fcntl` locks out, as a shared lock does on any Linux machine.
