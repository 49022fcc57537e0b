# A lock file's unlock left out the stores to a file that passes for an index

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job had taken a shared lock on one byte of a file, and then mapped it. It stored numbers there under the `flock` of a lock file. The lock's next holder, on another node, read the old byte, and nobody got an error.

**Cause.** Such a file is taken for a database's index. A database unlocks its index after every query, so those unlocks collect no stores. But that exception was in `may_have_stores`, and so also held for other files' unlocks, and for `stat`.

**Fix.** Only the index's own unlocks make the exception.
SQLite kept all its rows for 20 s beside a loop of `stat` on its index and a loop of `flock`, in a job and on a login machine. It committed about a quarter fewer, in one run on a crowded host.

**Why it was once undone.** It has every `stat` of an index in use, and every unlock by anything but a database, write that index back. An independent test, by a model, then showed that this [corrupts a database](index-saved-before-its-log.md) if the node dies at that moment. It came back once no machine inherited an index.

**Not chosen.** Forgetting the lock on one byte once it is given up, which would also let a second machine map such a file. An owner's record has no list of its ranges, and a database that went unrecognised would lose commits.

**Test.** `a_lock_files_unlock_publishes_the_stores_to_a_file_that_passes_for_an_index`, which failed before. The script is `unlock_leaves_out_a_mapping_once_locked_on_one_byte.py`.
