# Two login machines that started LMDB together both got it

**How it showed.** Two or three writers on two login machines opened one new LMDB at the same moment, tried again if refused, and each added 30 to a counter. In five rounds of six the sum was short, or a writer crashed or failed in a commit.

**Found by** a tester of databases, on a running rack. It was a known issue for a while.

**Cause.** A login machine hears of no mapping, and [claimed an index](database-taken-in-turns.md) only at a lock that followed one. LMDB's first user takes such a lock, but is refused while the other has the file open, and then tries again.
So both join late: they share byte 0, map the file, and never lock it again.

**Fix** (`databases.rs`). While somebody on a login machine shares byte 0 of an unclaimed file, we look at the mappings of each process that opens a file for writing or syncs one. If it has that file mapped, we claim the index or give `EBUSY`.
LMDB opens its data right after mapping the index, so it is refused in `mdb_env_open`, before it has read or written anything. That also covers `MDB_NOSYNC` and `MDB_WRITEMAP`.

What a lock suggests is now noted with its owner, and only once it is granted. It was noted with the file, so a lock that had been refused or closed could make an ordinary mapped file an index, and give a false `EBUSY`.

**Tests.** `two_login_machines_that_both_join_an_index_late_do_not_both_commit`, `a_lock_on_byte_0_that_is_gone_makes_no_file_an_index`. The real LMDB kept every commit in 18 rounds, with each of those flags and with none.

**Cost.** One read of `/proc/PID/maps` for each such call, while such a lock is held. Two that start together can both be refused, after 3 s.

**Not taken.** Looking at each `write`. That has a page locked, for which another thread's `munmap` may be waiting, and the look for that. So a program that opens its data first and never syncs is not stopped. We know of none.
Claiming at the shared lock would refuse ordinary lock files.
