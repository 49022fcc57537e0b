# Removing a large `/tmp` stalled all the rack's files

**Found by.** An independent test of the system's limits, by a model.

**How it showed.** A job with 900,000 files in `/tmp` ended, or its node died. Every file operation in the rack then waited 7 s, and so did the report of the death.

**Cause.** The command that ends a session removed every name of its scratch folders.

**Fix.** A folder with over 100,000 names is only renamed, to where no job looks. The leader then empties it, 4,096 names an entry. Folders within it are moved beside it first, so no step depends on its depth.
The bound is that of a checkpoint, so a suspended or moved job never waits for this.

**Test.** `a_very_large_scratch_folder_is_removed_in_small_steps`.

**Cost.** Such a folder counts against its user's quota for some seconds longer. Many folders just below the bound on one dead node, and one file of millions of extents, are still freed in one command.
