# A hoard of locks ended another user's job

**Found by.** The author of [an earlier fix](a-readers-locks-kept-writers-out.md), by reading.

**How it showed.** One user took all the locks that a file may have. Another's job had been granted a shared lock there under a lease. When that was recalled the job failed, "the storage nodes are full".

**Cause.** A lock that is granted under a lease is stored later, and was then refused like a new one.

**Fix.** It is stored all the same, by `Replay`, which refuses nothing for lack of room. The node then grants no more on that file until its stored locks there are gone, so whoever asks next gets `ENOSPC`.

**Test.** `a_lock_that_was_granted_under_a_lease_holds_though_another_user_has_all_of_the_files`.

**Cost.** A file can pass its bound by 16 locks for each compute node, or 32 if they split others. Protocol version 10.
