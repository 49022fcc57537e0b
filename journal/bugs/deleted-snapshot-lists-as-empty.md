# A deleted snapshot listed as empty, and `rsync` erased the backup

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A snapshot was deleted while `rsync --delete` had a folder of it open. It exited 0, and left 0 of 200 files in the backup.

**Cause.** The file client turned a missing inode into `ENOENT`, which `readdir` takes for the end. That is right only for a removed folder, which was empty.

**Fix.** Listings and lookups in a deleted snapshot give `ESTALE`, and so does `fstat` of its files. Its folders still answer `fstat`, since a suspended job must be able to enter its working folder again.

**Test.** `a_deleted_snapshot_gives_errors_and_no_empty_folder`.

**Cost.** None.
