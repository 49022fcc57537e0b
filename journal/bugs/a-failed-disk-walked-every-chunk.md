# A failed disk made every replica walk every chunk

**Found by.** Reading the names group's `apply` for work that grows with the state.

**How it showed.** Each change to the map of disks held every replica's state for 0.3 s per million chunks, and no file could be opened or changed meanwhile.
A disk that fails, is counted out, and returns is several such changes.

**Cause.** The catalog kept the set of chunks that lack copies, and `Catalog::recount` made it anew.

| Option | A failure with a million chunks | Why not |
|---|---|---|
| As it was | 280 to 360 ms | |
| An index of each disk's chunks | Not built | With three disks, each holds every chunk |
| The leader searches, outside the log | Not built | `status`, `drain` and the backlog would have no count until a search had ended, and each would begin again at the next change |
| Group chunks by their set of holders, and judge each set | 0.013 ms with 3 disks, and 4.7 ms with 32 | Chosen |

**Fix.** `storage/src/names/copysets.rs`. The work still grows with the number of sets, which is 4,960 for 32 disks, and so does that of listing a page for repair (3.3 ms there).
Chunks of one set share their list of holders. The index is not stored, so it can change freely.

**Siblings,** all inside `apply`.

| Walked | When | Now |
|---|---|---|
| All leases | A session ended, and again when its leases did | An index by session |
| All locks | A session ended; a file got more than 64 | An index by session, and a count |
| The parent folder's names | A lease on a folder was asked for | Only the leader does, for its answer |
| Sessions; recalls of the last 2 s | A session opens; leases are updated | The same. They grow with the nodes, and not with the files |

Policy is left in `apply` in four places: which leases a want brings along, the room for names, the bounds on inline chunks, and which files count as untidy.
Moving the first to the leader would need a second round trip, since a want can name an inode that the same entry creates, and old logs would need the old
rule all the same. So those rules are now part of the format, and `commands_do_what_they_have_always_done` runs into their limits.

Made-up commands also showed that capacities near 2^64 overflowed a sum in `apply`, which would have stopped every replica at every start. It saturates now.

**Tests.** `storage/src/names/tests/copies.rs`.
