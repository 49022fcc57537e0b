# A rename or an unlock saved nothing

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** One node wrote and synced a file. Another renamed it into place and crashed, and the name had the old file again.
Changes that came before the unlock of a shared `fcntl` lock could be lost in the same way.

**Cause.** Under a delegation a change is saved a moment later. A rename waited for that only if this node remembered an `fsync` of the file.
A shared lock that was granted under a lease sends nothing, and so waited for nothing.

**Fix.** Every rename in `/rack` and every unlock waits until the node's changes are saved. The flag is gone.

**Tests.** `the_rename_of_a_file_that_another_node_synced_is_saved_before_it_returns`, `the_unlock_of_a_shared_lock_saves_what_came_before`.

**Cost.** A rename takes a write to the names group's log, where it took none in a delegated folder.
