# A refused write was read on its node

**Found by.** An independent test of quotas and full racks, by a model.

**How it showed.** A `write` got `EDQUOT` or `ENOSPC`, and so did the next. Later jobs on that node read the second one's bytes, and other nodes did not.

**Cause.** The kernel copies a `write` into its cache before it asks us, and can leave it there after an error. A failed commit drops the file's pages, but a write that was refused at once dropped none.

**Fix.** Any error for a `write` through the cache is sent only after that write's pages have been dropped.

**Test.** `a_refused_write_is_not_read_on_its_node`

**Cost.** A refusal takes a few milliseconds longer.

**Left.** If such a page also has unsaved stores to a mapping, its write-back takes the refused bytes for stores. All machines then see the same, but part of the failed `write` may be saved.
