# An interrupted backup stopped all later backups

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a `SIGTERM`, every run of the recipe failed because its snapshot existed. By reading, a stop between its two renames let the next run remove both copies.

**Cause.** `sh` runs no exit trap after a signal.

**Fix.** The recipe takes a lock, deletes a leftover snapshot, and removes the older copy only if there is a newer one.

**Test.** `a_backup_works_after_an_interrupted_one`, whose script failed before.

**Cost.** None.
