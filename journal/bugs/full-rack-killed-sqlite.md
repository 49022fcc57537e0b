# On a full rack, a query of a WAL database killed its program

**Found by.** An independent test of mapped files, by a model.

**How it showed.** With no room at all, a program that used SQLite's WAL mode got `SIGBUS`, or its job was killed. On a full local disk it gets an error, and its queries go on.

**Cause.** Even a query stores to the database's mapped index. A local disk overwrites that in place, but the rack needs room for it. The stores were lost, and an index that has lost stores [may not be read again](lmdb-trusted-a-stale-index.md).

**Fix.** Only one machine at a time can use an index, and the first user of the next session sets it up anew. So once it finds no room or quota, that machine keeps it in memory until its last user has left, and lays it over the file for its own reads.
The saved file's first page is punched out, which needs no room on the disks. Otherwise a connection that had been waiting on another node would inherit an older index, and overwrite the latest transactions. From zeros, SQLite rebuilds the index by its log.

Locks alone do not show that a file can be rebuilt. So only one that begins with SQLite's or LMDB's first word is kept, and any other loses its stores, with an error.

**The first attempt** was taken out. Queries worked, but an independent test, by a model, [lost synced commits](index-outran-the-log.md): the kept index told of writes that the log had lost, and the loss of the index's stores had been what shut everybody out.
That has had a fix of its own since, which a kept index obeys too. The attempt also left out indexes of over 4 MiB, had one allowance that any user could take, and saved the index again once there was room, for which nobody has a use.

**A flaw in that fix.** LMDB's first user fills its lock file in before it shares byte 0, and only then is the file claimed as an index. An independent test, by a model, opened LMDB on a login machine at a quota that had just refused
another write. The first stores were refused at once and [marked as lost](lost-stores-went-unheard.md), so that program and every later one got `SIGBUS`, even with no quota.
A file with an index's first word is now also kept while somebody has its byte 0 exclusively (`an_index_that_is_written_back_while_its_first_user_sets_it_up_at_a_quota_is_kept`, which failed before).

**Not chosen.** Never saving an index, which would be faster but changes every database's ordinary path. Keeping room for indexes on the storage nodes, which any user could take.
Serving the older index and failing all locks, which gives wrong rows within a transaction that has begun.

**Tests.** `a_database_on_a_full_rack_answers_queries`, `a_database_at_a_quota_answers_queries_and_refuses_changes`, `rows_that_were_committed_after_a_rack_was_full_outlive_their_node` and `an_index_beyond_a_quota_is_whole_on_its_node_and_erased_elsewhere`. All but the second failed before.

**Cost.** Up to 8 MiB of a machine's memory for each owner of such indexes. Beyond that, or if the database is still building the index and has not stored its first word, the stores are lost as before.
