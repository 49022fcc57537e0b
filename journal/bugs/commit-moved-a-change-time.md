# A commit moved the `ctime` that a later call had set

**Found by.** An independent test of files, by a model.

**How it showed.** A job wrote a file, kept it open, changed its mode, and ran `tar`, which failed with "file changed as we read it".

**Cause.** The write was committed after the `chmod`, with its own earlier time. Each change must move the `ctime`, so that grew by a nanosecond.

**Fix.** A change of attributes, extended attributes or links first commits the file's earlier writes, as `utime` and `rename` already did.

**Test.** `the_commit_of_a_write_moves_no_time_that_a_later_call_has_set`, which failed before.

**Cost.** Such a call waits for a commit that would otherwise have come at the `close`.
