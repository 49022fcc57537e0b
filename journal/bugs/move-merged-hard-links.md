# A move gave a program the name of its hard link

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A job ran one program from two environments that shared it by hard links. After a move, both processes found their data beside the first path.

**Cause.** A description kept one path for each inode.

**Fix.** It lists a regular file once for each name.

**Test.** `a_move_keeps_the_names_of_hard_links`, whose script failed in three runs of three before.

**Cost.** One `readlink` more for each mapping and open file.

**An independent test of the fix, by a model,** found two cases that it had left out. A process in `/rack/data` was moved to the same folder's other mount at `/data`, and hard links in `/dev/shm` got one name. Both are now listed by name too
(`a_move_keeps_each_process_in_its_own_mount_of_a_folder` and `a_move_keeps_the_names_of_hard_links_in_shared_memory`, which failed before).
