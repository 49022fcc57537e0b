# A folder that another node had moved could not be renamed

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One node made `todo/task`, and another moved it to `running`. The first node's rename of it from there gave `ESTALE`, again and again.

**Cause.** A folder has one name in the kernel's cache. A lookup that finds it elsewhere moves that name, which needs the lock that a rename between folders already holds.

**Fix.** We note where the kernel has each folder. After `ESTALE` the kernel tries the call once more, and asks for a folder's attributes before it takes any lock.
If that thread's last lookup met a moved folder, one of our own threads looks the new name up before we answer (`moved_folders.rs`).
That also mends any other call that met a moved folder while somebody else was renaming.

**Tests.** `a_folder_that_another_node_has_moved_can_be_moved_on`, `an_open_folder_that_another_node_has_moved_can_be_moved_on`, `moved_folders_can_be_found_while_their_node_renames_other_things`.

**Attempt that failed.** Dropping the old name first. The kernel keeps it while a program has the folder open or works in it, and `getcwd` then failed too.

**Cost.** One more lookup for each moved folder. A rename of one such folder over another [was mended later](two-moved-folders.md).
