# `getcwd` gives an old path

**Found by.** A review of the documents, by a model.

**How it shows.** Another node renames a process's working folder. `getcwd` gives the old path, or `ENOENT` once that path has been tried, until somebody on that machine uses the new one. Relative paths go on working.

**Cause.** `getcwd` reads the kernel's cache of names, and asks no file system (`fs/d_path.c`).

**Why it stays.** So a login mount never hears of the call. [Dropping the old name](moved-folder-is-stale.md) was tried, and only turns the old path into `ENOENT`.
In a job a fix is possible, and was not built: the supervisor would stop each `getcwd`, and have the file client look the folder up where it is now.

**Test.** `getcwd_follows_a_folder_that_another_node_has_renamed`, which is expected to fail.
