# A folder that another node had moved could not be renamed

**How it showed.** One node made `todo/task`, and another moved it to `running`. The first node's rename of it from there gave `ESTALE`, again and again.

**Cause.** A folder has one name in the kernel's cache. A lookup that finds it elsewhere moves that name, which needs the lock that a rename between folders already holds.

**Fix.** We note where the kernel has each folder. If a rename's lookup finds it under another parent, the old name is dropped first (`revalidator.rs`).

**Test.** `a_folder_that_another_node_has_moved_can_be_moved_on`.

**Cost.** 0.2 s if the folder is being moved back to its old parent.

**Left.** The kernel keeps the old name while a program of that node has the folder open or works in it. The rename then gives `ESTALE` until anything else has looked the new name up.
