# The manual's backup kept old contents and links

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The recipe was run twice. Files that had been rewritten with the same size and time were restored with their old bytes, and two names that had been parted came back as one file.

**Cause.** `rsync` updated the last backup, going by sizes and whole seconds.

**Fix.** The recipe copies into a new folder, syncs it, and only then replaces the old one.

**Test.** `the_manuals_backup_is_exact_the_second_time_too` runs the manual's own lines.

**Cost.** Each backup copies everything, and needs room for two.
