# Two moved folders in one rename

**How it showed.** The rename of a folder over another gave `ESTALE` if another node had moved both. And after a folder had been exchanged here, and moved back elsewhere, its `..` was the wrong one.

**Found by** its author, by reading.

**Cause.** The kernel [tries a rename twice](moved-folder-is-stale.md), and the first try stops at the old name, so we never heard of the new one in time. After an exchange we noted the new place of only one of the two folders.

**Fix** (`moved_folders.rs`). Before the second try we look up the new name too. Its folder is the one whose permissions the thread last asked for, and the name is read from the call's arguments. An exchange notes both places.

**Tests.** `a_folder_that_another_node_has_moved_can_replace_another_such`, `a_folder_that_was_exchanged_here_and_back_elsewhere_has_its_old_parent`.

**Cost.** One more lookup for the rename of a moved folder, and for an exchange between folders.

**Still open.** A folder that moves again before the second try still gives `ESTALE`, and nothing is changed (`a_folder_that_another_node_keeps_moving_can_be_renamed`, expected to fail).
No answer of ours can prevent that. To move a folder's name, the kernel only tries for the lock that the rename itself holds (`__d_unalias` in `fs/dcache.c`), and nothing keeps the folder still between our lookup and its own.
Only a new inode number for each place would spare it the move, and the kernel would then take one folder for two.
`mkdir` gets no second try at all, so beside another rename it gives `ESTALE` for a moved folder's name, and not `EEXIST`. A tester of files found that.
The second lookup could be answered with a stand-in inode, since the names group renames by name. We have not built that: FUSE does not say which lookup is a path's last, and the kernel would put other folders below the stand-in.
