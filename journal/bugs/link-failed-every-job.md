# A link in the place of a mounted folder failed every job

**Found by.** An independent test of the operator's settings, by a model.

**How it showed.** `[mounts]` named a folder that a user owned. That user renamed it, and left a symbolic link. All 20 of another user's queued jobs then failed at their start, though none used the folder.

**Cause.** A job's init rightly follows no link on the way to such a folder, but took that for a failure of the job.

**Fix.** If a link or a file is in the way, a new job gets a warning, and an empty, read-only folder with mode 0. So users who need it get errors. Root's jobs see it empty, as they would if the folder were missing.
A job that is being resumed is still refused, since it may be in the middle of using the folder.

**Test.** `rack_folders_appear_where_the_configuration_puts_them_and_tmp_is_private`. It had expected the refusal, and now checks that the job runs and sees nothing of the link's target.

**Cost.** None.
