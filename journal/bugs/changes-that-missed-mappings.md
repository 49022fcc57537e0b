# Unlocks, truncations, holes and synced appends did not reach other nodes' mappings

**Found by.** An independent test of mapped files, by a model.

**How it showed.** Two nodes took turns. After one had written under a lock file, truncated, extended or punched the file, the other's store was lost although `msync` returned 0, or its job died of `SIGBUS`.
Stores from before a truncation or a hole came back on top of it. A mapper also got `SIGBUS` after an `O_SYNC` append, or after any synced append while one of its own threads was in `msync`.

**Cause.** Only `fsync` and `close` waited for mappers. And a mapper let a writer go once its pages were dropped, even if its kernel still had the old size, or its stores were not yet committed.

**Fix.** All changes now go through `Mappings::announce`, `publish` or `resize`.

- A mapper frees a version only once its kernel has the size. If the inode's lock is taken, a `getattr` of ours raises it between two writes.
- A change of size waits for a second set of version locks, which a mapper frees once it has also committed its stores. Those beyond the new end are dropped by then.
- A hole first makes an empty change and waits in the same way, since an old store over zeros cannot be told from a new one afterwards.
- An unlock publishes every file that its job has written or mapped. That includes stores to other files, and those under a shared lock on one byte.
- An `O_SYNC` append is known to be over if its request has all the bytes of its system call. It then gives up its turn, and waits.

**Tests.** All of `files/mapped_turns.rs`. Those for these bugs failed before.

**Cost.** A truncation, a `fallocate` or a hole asks two more questions, unless the file is delegated. If another node maps the file, they wait for its next poll, which comes every 40 ms, and a hole waits twice. So does an unlock after an unsynced write.
A mapper makes two commits for each version, where it made one. These figures are from the design, and were not measured.

**Left.** The kernel writes no page back and takes no size while its own truncation is unanswered. So two nodes that resize one file at the same moment would wait for each other for ever, and each told the other not to wait. [They now take turns](racing-resizes-missed-mappings.md).
An `O_SYNC` append of over 1 MiB waits only until another node asks for its turn to append, since that node's pages may be waiting for the turn. The mapping follows a moment later.

**Not chosen.** A timeout for the truncation's wait, which would pass a slow mapper for a current one. Committing stores at once after any change: two nodes that keep storing would then drop each other's pages at every poll.
