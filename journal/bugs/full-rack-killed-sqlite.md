# On a full rack, a query of a WAL database killed its program

**Found by.** An independent test of mapped files, by a model.

**How it showed.** With no room at all, a program that used SQLite's WAL mode got `SIGBUS`, or its job was killed. On a full local disk it gets an error, and its queries go on.

**Cause.** Even a query stores to the database's mapped index. A local disk overwrites that in place, but the rack needs room for it. The stores were lost, and an index that has lost stores [may not be read again](lmdb-trusted-a-stale-index.md).

**Fix** (`commit/kept_index.rs`). Only one machine at a time can use an index, and the first user of the next session sets it up anew. So if it finds no room or quota, that machine keeps the whole index in memory, and lays it over the file for its own reads.
The saved file is punched out first, which needs no room. Otherwise a connection that had been waiting on another node would inherit an older index, and overwrite the latest transactions. From zeros, SQLite rebuilds the index by its log.
The first change after the rack has room again saves the index whole.

Locks alone do not show that a file can be rebuilt. So only one that begins with SQLite's or LMDB's first word is kept, and any other loses its stores as before, with an error.

**Not chosen.** Never saving an index, which would be faster but changes every database's ordinary path. Keeping room for indexes on the storage nodes, which any user could take.
Serving the older index and failing all locks, which gives wrong rows within a transaction that has begun.

**Tests.** `a_database_on_a_full_rack_answers_queries_and_refuses_changes` and `an_index_beyond_a_quota_is_whole_on_its_node_and_erased_elsewhere_until_there_is_room`.

**Cost.** Up to 8 MiB of a machine's memory, for all its users. Beyond that, or for an index of over 4 MiB, which means 2 GiB of log, the stores are still lost, as `a_large_index_outlasts_a_quota` shows, which is expected to fail. While an index is kept, `fsync` of it saves nothing, and other machines read zeros.
