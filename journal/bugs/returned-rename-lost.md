# A rename that had returned was lost with its node

**Found by.** An independent test of files, by a model.

**How it showed.** A job renamed 20 new files in turn over a saved one, and told a client. Its node died at once. In 8 of 8 rounds an older version was back.

**Cause.** For speed, a rename did not wait for the storage nodes if its file had never been synced. That broke F31.

**Fix.** Every rename in `/rack` is saved before it returns. The count of syncs that told the two cases apart is gone.

**Test.** `the_rename_of_a_new_file_is_saved_before_it_returns`. An older test required 1,000 renames to share 300 log entries. It now requires that of the files alone, and allows one more for each rename. A test of `--write-behind` now gives `rsync` the option `--inplace`.

**Cost.** A rename waits for a sync on two disks. Making and renaming a small file took 0.31 to 0.42 ms, and now takes 5.8 to 8.9 ms. Those are three alternate runs on four CPUs of a busy host, and the newer build was less optimised.
