# A lock file's unlock left out the stores to a file that passed for an index

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job had taken a shared lock on one byte of a file, and then mapped it. It stored numbers there under the `flock` of a lock file. The lock's next holder, on another node, read the old byte, and nobody got an error.

**Cause.** Such a file is taken for a database's index. A database unlocks its index after every query, so those unlocks collect no stores. But that exception was in `may_have_stores`, and so also held for other files' unlocks, and for `stat`.

**Fix.** Only the index's own unlocks make the exception.

**Not chosen.** Forgetting the lock on one byte once it is given up, which would also let a second machine map such a file. We keep no list of an owner's ranges, and a database that went unrecognised would lose commits. The manual now says how long that lock counts.

**Test.** `a_lock_file_and_a_stat_cover_the_stores_to_a_file_that_passes_for_an_index`, which failed before. The script is `unlock_leaves_out_a_mapping_once_locked_on_one_byte.py`.

**Cost.** A `stat` of an index in use, and an unlock by anything but a database, wait for that index's write-back, as they do for any other mapped file. Neither was timed.
