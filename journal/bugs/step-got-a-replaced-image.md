# A step ran in two container images

**Found by.** An independent test of the queue and of Slurm's commands, by a model.

**How it showed.** A job on two nodes ran while its image was replaced by a rename. Its next step ran task 0 in the old image and task 1 in the new, and the job completed.

**Cause.** Another node finds the image by its path.

**Fix.** `srun` compares the inodes at the top of its own root with those at that path, before any task starts, and again on each other node. If they differ, the step fails and says why. An independent test found that a removed entry failed the step too, so a missing one now passes. Passing an inode number instead would let a user open any folder.

**Test.** `a_step_never_runs_in_two_images`, whose script failed on the build before.

**Cost.** Three calls for each entry at the top of the image, in a step on several nodes. Such a step now fails once its image has been replaced.
