# No job started from a folder whose name is not UTF-8

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** There `sbatch` waited for ever, saying that the manager did not answer, and `run` failed after 15 s. Such a name for `-o` or `-i` did the same.

**Cause.** Serde encodes a path as a string, and fails on other bytes. The request was never sent, and was tried again like one that had met a bad link.

**Fix.** A job's paths are sent as bytes (`protocol/src/path_bytes.rs`).

**Test.** `folders_and_files_may_have_names_that_are_not_utf8`.

**Cost.** None. A string and its bytes are encoded alike.
