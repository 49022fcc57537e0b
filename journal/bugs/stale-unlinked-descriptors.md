# Descriptors of unlinked FIFOs and folders went stale

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After `mkfifo p; exec 3<>p; rm p`, `fstat` of the descriptor failed with `ESTALE` within seconds, and so did `cat`. So did an open folder, and `O_PATH`.

**Cause.** Only opening a regular file takes a hold, so the storage nodes destroyed the inode. FUSE hears nothing of the opening of a FIFO or a path.

**Fix.** The file client answers with the attributes that it last knew, and no link. Holding every inode that a kernel knows would keep deleted files' space for as long as any node caches their names.

**Test.** `descriptors_of_fifos_folders_and_paths_outlive_their_names`

**Cost.** None. Changing such an inode, or opening it again through `/proc`, still fails with `ESTALE`. `a_removed_fifo_that_is_open_can_be_changed` is expected to fail.
