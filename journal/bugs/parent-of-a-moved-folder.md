# `..` led to the old parent

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job worked in `p/c`, and another machine renamed that to `q/c`. The job's `../who` was still `p/who`, for as long as nobody on its node used the new name.

**Cause.** The kernel follows `..` through its own cache of names, with no lookup.

**Fix.** It does ask for the folder's permissions first. A directory's attributes now name its parent. If that is not where the kernel has it, we find its path, and a thread of ours looks that up before we answer (`moved_folders.rs`).

**Test.** `the_parent_of_a_working_folder_that_another_node_has_moved_is_its_new_one`.

**Cost.** The first use of such a folder lists its new ancestors. Attributes grow by one number, in messages and in snapshots.
A `rename` waits only 0.25 s for our lookup, since it may hold the locks that this needs. `getcwd` asks no file system, and so can still give the old path.
