# Overwriting short records near a quota gave `EDQUOT`

**Found by.** An independent test of an earlier fix, by a model.

**How it showed.** A user 4,000 bytes under a quota rewrote a table by `pwrite`s of 32 bytes, and record 218 was refused. So were scattered stores to a mapping.

**Cause.** An earlier fix charged each extent, so that scattered bytes could not fill the room for names. But an overwrite adds extents too.

**Fix.** A commit that only overwrites may take its user 1 MiB beyond the limit. After that the writer waits while the leader joins that user's extents, copying what snapshots keep if it must. Allowing all overwrites would have opened the old hole again: a file of 4 MiB could take 400 MiB of the room for names.

The new rule begins with a log entry of its own, `ReviseRules`, so that a log in which the old rule refused a commit is still applied in the same way.

**Test.** `overwriting_works_at_a_limit_however_scattered_and_takes_a_user_only_a_little_beyond_it`, which failed without the fix, and `overwrites_may_split_extents_beyond_a_limit_but_not_without_bound`.

**Cost.** At a limit, a writer pauses after about every 5,000 scattered overwrites, while the leader searches all inodes. It still gets `EDQUOT` if the disks have no room for the joined copy, or if a limit was set over 1 MiB below what a very sparse file's extents already took.
