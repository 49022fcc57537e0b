# A move switched a job to a new folder of `[mounts]`

**Found by.** An independent test of moves, by a model.

**How it showed.** `rack.toml` showed `datasets` at `/data`, and a new edition replaced it by two renames. A running job kept the old one until it was moved or resumed. It then read the rest of its input from the new one, and succeeded.

**Cause.** Each node bound these folders by name, as it [once did an image's entries](move-switched-an-images-folder.md).

**Fix.** The checkpoint lists their inodes among those entries, and the next node binds the same folders. One that has been removed is bound by name.

**Test.** `a_move_keeps_a_job_in_the_old_folder_of_a_mount`, which failed before. For a removed folder, `a_resumed_job_never_gets_the_folder_that_has_replaced_a_removed_mount` is expected to fail.

**Cost.** A resume looks up each such folder once more. Until the rack's version is 14, and for older checkpoints, they are still bound by name.

**What remains.** An independent test of that fix, by a model, switched a job by renaming its folder just as it arrived (`move_during_a_rename_switches_a_mounted_folder.py`).
One swap in the first 150 ms of a move was enough for 9 jobs of 170, and 4 more got `ENOENT` (`swap_during_a_move_switches_a_mounted_folder.py`).
By reading, the path is looked up once, and a folder that is not found there is taken for removed. No fix was tried.
