# The working folder's attributes were old

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Python did not find a module that another node had just made and synced in `/rack`, since the folder's time had not moved.

**Cause.** Attributes lasted for a second, and only a lookup renewed them. `.`, `..` and the top of a mount are reached with none.

**Fix.** A folder's attributes have no lifetime, in the kernel or here (`namespace.rs`). A lease still answers for them.

**Test.** `a_folder_that_is_reached_with_no_lookup_shows_another_nodes_change_at_once`.

**Cost.** Each step through a folder that is not leased asks the names group twice, where it asked once. On a login machine that is every folder.
