# A reader of a log got zeros when appends were joined

**Found by.** Independent tests of the file client and of mapped files, by a model.

**How it showed.** One thread appended to a log by `open`, `write` and `close`, and another opened it and read the newest line. With no fault, 3 of 230 reads gave 4,096 zeros, or `EIO`.
If the second thread stored to that line through a mapping, its patch saved the zeros for good.

**Cause.** An append that joins the last journal record replaces that record's chunk, but keeps the file's version. An `open` that had asked for the layout just before then took its old answer for a current one.

**Fix.** A join always makes the file longer, so the version and the size together identify its contents. The client now compares and orders attributes and layouts by both (`revision` in `inode/mod.rs`).
A version for each join would have changed what a logged record does.

**Tests.** `a_layout_from_before_a_joined_append_is_not_kept_although_its_version_is_current`. It was written with the fix, and only the race on a rack was seen to fail.

**Cost.** None.
