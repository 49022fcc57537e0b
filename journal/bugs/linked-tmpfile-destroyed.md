# A file from `O_TMPFILE` in `/tmp` was destroyed after it got a name

**Found by.** An independent test of files, by a model.

**How it showed.** A job saved a file in `/tmp` by `O_TMPFILE`, `fsync`, `linkat` and `close`. Within 8 s, opening it gave `ESTALE`.

**Cause.** The `fsync` sent the file's creation to the metadata service, but the link stayed in the node's local namespace. The `close` ended the only hold on what the service took for an orphan.

**Fix.** The local namespace holds such a file itself, until its link has been sent or the kernel has forgotten it.

**Test.** `an_unnamed_file_in_tmp_lasts_once_it_is_linked`.

**Cost.** None.
