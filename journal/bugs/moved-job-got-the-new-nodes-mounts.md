# A moved job got its new node's `[mounts]`

**Found by.** An independent test, by a model.

**How it showed.** The operator changed `[mounts]`, and restarted the nodes one by one. A drained job found the machine's empty `/mnt` in place of its data, summed no files, and completed. A newly added line hid the machine's folder from it in the same way.

**Cause.** The new node went through its own settings, and only looked each path up in the checkpoint.

**Fix.** A job's mount points are its own. The manifest lists them from version 16 on, and for an older one they follow from its entries. The node binds each by its inode, whatever its settings say (`shim/src/init/mounts.rs`).
It declines the job if it has no folder to bind one on, or if a new line of its own hides files of the machine that the job has seen.

Binding the machine's folder in that last case was the other way. The node's image has not covered the rack's secrets there, so it could have shown them.

**Tests.** `a_moved_job_keeps_a_mount_that_its_new_node_no_longer_has` and `a_node_declines_a_job_to_which_it_cannot_show_the_folders_that_it_had`.

**Cost.** After such a change, a drain waits for the jobs that began before it, and a suspended one waits until the machine has a folder at that path.
