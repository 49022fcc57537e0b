# Giving up a shared lock published no stores

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two nodes took turns at a mapped file under `flock(LOCK_SH)`. The second read zeros where the first had stored.

**Cause.** An unlock collected a mapping's dirty pages only if the lock had been exclusive, since that drops the file's pages.

**Fix.** It also does so for a shared lock, if the file is mapped by a descriptor that can write (`locks.rs`).

**Test.** `giving_up_a_shared_lock_publishes_stores_too`.

**Cost.** Such a file's pages are read again after each unlock.

**Left.** An owner that has had a shared lock on a single byte is taken for a database's reader, which would otherwise lose its pages with every query. Its stores are published by `msync`, `close` or an exclusive lock.
