# A move gave a program the name of its hard link

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A job ran one program from two environments that shared it by hard links. After a move, both processes found their data beside the first path.

**Cause.** A description kept one path for each inode.

**Fix.** It lists a regular file once for each name, except in `/dev/shm`.

**Test.** `a_move_keeps_the_names_of_hard_links`, whose script failed in three runs of three before.

**Cost.** One `readlink` more for each mapping and open file.
