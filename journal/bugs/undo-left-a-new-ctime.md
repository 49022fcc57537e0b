# Undoing a write left a new `ctime`

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A resumed `tar` failed with "file changed as we read it".

**Cause.** A resume put back a file's contents and two of its times, but not the third.

**Fix.** It puts back all three, under the revised rules. Caches go by the file's version, which still rises.

**Test.** `a_write_that_a_resume_has_undone_leaves_no_new_ctime`, whose script failed in three runs of three before.

**Cost.** None.
