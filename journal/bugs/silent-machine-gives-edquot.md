# A silent machine gave other users `EDQUOT` and `ENOSPC`

**Found by.** An independent test of quotas, by a model.

**How it showed.** A job kept replacing one file of 8M, within a quota of 64M. When an idle login machine fell silent, or a storage node was restarted, every save gave `EDQUOT`, and on a small rack `ENOSPC`. So did a write after a deletion if another user was being refused, or if a checkpoint still held the deleted file.

**Cause.** A deleted file is destroyed only once every session has said that it does not hold it, but writers waited 3 or 4 s for that. All users of a node shared that wait. A storage node's own sessions outlived it by the grace time.

**Fix.** The leader says whether deleted files are still to be destroyed, and the writer waits until they are. It drops a running job's checkpoint that holds one. Each user has a wait of their own. A storage node's silent session ends after 6 s.

**Test.** `a_writer_waits_for_the_deleted_files_that_a_silent_machine_keeps`, `a_checkpoint_gives_up_a_deleted_file_that_fills_the_quota`.

**Cost.** A write that lacks room can wait for the grace time.
