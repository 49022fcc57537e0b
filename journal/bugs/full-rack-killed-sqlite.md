# On a full rack, a query of a WAL database kills its program

**Found by.** An independent test of mapped files, by a model.

**How it showed.** With no room at all, a program that used SQLite's WAL mode got `SIGBUS`, or its job was killed. On a full local disk it gets an error, and its queries go on.

**Cause.** Even a query stores to the database's mapped index. A local disk overwrites that in place, but the rack needs room for it. The stores were lost, and an index that has lost stores [may not be read again](lmdb-trusted-a-stale-index.md).

**Attempt** ([the patch](../patches/keeping-an-index-in-memory.patch)). Only one machine at a time can use an index, and the first user of the next session sets it up anew. So if it finds no room or quota, that machine keeps the whole index in memory, and lays it over the file for its own reads.
The saved file is punched out first, which needs no room. Otherwise a connection that had been waiting on another node would inherit an older index, and overwrite the latest transactions. From zeros, SQLite rebuilds the index by its log.
The first change after the rack has room again saves the index whole.

Locks alone do not show that a file can be rebuilt. So only one that begins with SQLite's or LMDB's first word is kept, and any other loses its stores as before, with an error.

**Not chosen.** Never saving an index, which would be faster but changes every database's ordinary path. Keeping room for indexes on the storage nodes, which any user could take.
Serving the older index and failing all locks, which gives wrong rows within a transaction that has begun.

**Why it was taken out.** Queries then worked on a full rack, but an independent test, by a model, [lost synced commits](index-outran-the-log.md): the kept index told of writes that the log had lost.
The loss of the index's stores had been what shut everybody out. With the fix for that, the same script held in two runs of two. But a killed job that is told why is a smaller harm than a lost commit,
and there was no time to have the two changes attacked together. The attempt also left out indexes of over 4 MiB.

**Test.** `a_database_on_a_full_rack_answers_a_query`, which is expected to fail.
