# A resumed job shared a lock that another had taken over

**Found by.** Two independent tests of checkpoints, by a model.

**How it showed.** A job took a lock, got a checkpoint, and lost its node. Somebody took the lock over in one of these ways, and the job resumed in its critical section all the same.

| The lock | Taken over by |
|---|---|
| `mkdir work/lock` | Renaming `work`, and making both folders again |
| `mv todo/task running/task`, or a hard link | Moving the file back, and claiming it in the same way |
| A pid file | Overwriting it |

**Cause.** A claim only checked that each name which the job had made still led to the same inode, in the same folder, wherever that was by then.

**Fix.** A checkpoint lists the inodes of those names and of all folders above them, and the metadata service indexes that list (`names/checkpoints/lock_files.rs`). The change itself voids the checkpoint: the removal of such a name, the rename of such a folder,
or another node's overwrite of such a file, if that has at most 256 bytes. A job that empties a small file counts as its maker, since a pid file is often left from an earlier run. A claim first recalls other nodes' delegations of these inodes.
Only a checkpoint with the new field `watches_lock_files` has the list, so old logs apply as they did.

| Option | Verdict |
|---|---|
| At each rename of a folder, search all checkpoints' names | Applying it would take time in proportion to those |
| Save the name of each folder above, and compare at the claim | Finding a folder's name takes a scan of its parent, and a name can be put back |
| Void at any change to a file that the job has made | A job that began a shared log would never keep a checkpoint |
| **Index the inodes** | Chosen |

**Test.** `a_job_begins_again_if_its_locks_folder_was_set_aside`, `a_job_begins_again_if_its_task_was_put_back_and_claimed_again` and `taking_over_a_jobs_lock_file_voids_its_checkpoint`. All failed before.

**Cost.** 256 bytes of the room for names, for each name and folder. Nothing tells a pid file from a small counter or status file that the job has rewritten, so another node's rewrite of that voids the checkpoint too. Renaming a running job's folder does so as well, and the job then gets a new one.

**Not covered.** The rack sees inodes and not paths, so it misses a symbolic link on the way to the lock that is pointed elsewhere. It also misses an overwrite by a job on the same node. That node was then alive, and on Linux the first job would have run on too.
