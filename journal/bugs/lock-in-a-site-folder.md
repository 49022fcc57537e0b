# A job resumes inside a lock that was taken over in a site folder

This bug is open, and no fix has been tried.

**Found by.** An independent test.

**How it showed.** A job took a `mkdir` lock in a site folder, read a counter, got a checkpoint, and lost its node. Another job cleared the stale lock and added to the counter. The first then resumed, and overwrote that.

**Cause.** In `/rack`, the removal of a name that a job has made voids its checkpoint. In a site folder nothing of ours hears which names a job has made before its first checkpoint, or who removes them.

| A possible fix | What it would cost |
|---|---|
| No checkpoints on a rack that has site folders | Jobs that use only `/rack` would lose theirs too |
| Seal the folders from a job's start, and give none to a job that has ever changed one | Every batch job would pay the extra stops and see a read-only mount, and a call that the filter lacks would fail in plain use |
| Ask the kernel by `MNT_EXPIRE` whether the job has ever entered the mount | Jobs that only read there would lose theirs |

**Test.** `a_job_begins_again_if_its_lock_in_a_site_folder_was_taken_over` is expected to fail.
