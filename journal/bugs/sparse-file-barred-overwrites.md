# A limit below a very sparse file barred all overwrites

**Found by.** The author of the last fix to overwrites at a quota, a model.

**How it showed.** A user had a file of 20,000 scattered bytes, and then got a limit of 10K. Overwriting a part of any of that user's files gave `EDQUOT`.

**Cause.** Extents may take a user only 1 MiB beyond a limit, and the writer then waits for the leader to join them. Extents with holes between them cannot be joined.

**Fix.** The leader logs what the user's extents would be charged if all that touch were joined, and that much is no overdraft (`Command::ExcuseExtents`). No overwrite changes that figure, so it opens no way round the bound.

**Test.** `overwriting_works_under_a_limit_that_was_set_far_below_a_very_sparse_file`.

**Cost.** A new command and a stored field. Joining still needs room on the disks.
