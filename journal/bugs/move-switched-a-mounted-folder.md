# A move switched a job to a new folder of `[mounts]`

**Found by.** An independent test of moves, by a model.

**How it showed.** `rack.toml` showed `datasets` at `/data`, and a new edition replaced it by two renames. A running job kept the old one until it was moved or resumed. It then read the rest of its input from the new one, and succeeded.

**Cause.** Each node bound these folders by name, as it [once did an image's entries](move-switched-an-images-folder.md).

**Fix.** The checkpoint lists their inodes among those entries, and the next node binds the same folders.

**The first fix fell back on the name** when it did not find the inode at one look. So a job got the new edition if its folder had been removed, or was renamed just as it arrived: one swap in the first 150 ms of a move switched 9 jobs of 170, and 4 more got `ENOENT`.
Pid 1 now looks for the inode until it has bound it, or the metadata service says that it has been removed. A removed folder is covered by an empty, closed one, and stays so after later moves. If the folder keeps moving for 5 s, the node declines the job.
A resume also no longer makes a folder that is missing, which it could do between the two renames of a swap.

**Checkpoints from before version 14** name no inode. Their folder is bound by name only if no step of its path can have been swapped since the job's submission, which would have set the change times of a folder and of its parent.
The folder's own time alone would refuse every job once somebody has added a file to `/data`, and would miss a swap of the folder above.

**Tests.** `a_move_keeps_a_job_in_the_old_folder_of_a_mount`, `a_resumed_job_never_gets_the_folder_that_has_replaced_a_removed_mount` and `a_job_keeps_the_folder_of_a_mount_that_is_renamed_just_as_it_arrives` each failed before its fix.
The rule for old checkpoints has only a unit test, `a_checkpoint_that_names_no_inode_trusts_only_a_path_that_cannot_have_been_swapped`, since no rack can make one any more.

**Cost.** A job that moves to a node with a new entry in `[mounts]` finds it closed. A job that was suspended before version 14 stays suspended while both a mounted folder and its parent have changed.
