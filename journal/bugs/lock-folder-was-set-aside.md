# A resumed job shares a lock whose folder was set aside

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job took a lock by `mkdir work/lock`, and its node died. Somebody renamed `work`, made it again, and took the lock. The job resumed in its critical section, and overwrote their result.

**Cause.** A checkpoint is void once a name that its job made has left its folder. That folder is known by its inode, wherever it is.

**It is still open.** We considered two fixes, and built neither.

| Option | Obstacle |
|---|---|
| At each rename of a folder, void the checkpoints that have names below it | Applying a rename would take time in proportion to all checkpoints' names |
| Save the name of every folder above those names, and check them too | That changes which claims succeed, and the room that a checkpoint takes. Old logs must apply as they did, so it needs a new stored field |

The second is the one to try.

**Test.** `a_job_begins_again_if_its_locks_folder_was_set_aside`, which is expected to fail.
