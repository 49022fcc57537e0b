# A job that began again emptied output that had been synced

**Found by.** Reading the promises, by a model. A resume kept synced output, and a new attempt with no checkpoint emptied it.

**Cause.** The metadata service lets a new attempt empty a file if its job has printed every byte there. It never heard of a sync.

**Fix.** From version 16, a sync of such a file ends that record before it returns (`CheckpointChange::KeepOutput`). The new attempt then keeps the file and adds the marking line, as it does after others' lines.
That holds for `fsync` and `O_SYNC` on any machine, and for `sync` and `syncfs` on the job's own node.

**Test.** `by_default_a_job_that_begins_again_keeps_output_that_was_synced`.

**Cost.** One more log entry for the first sync of each output file on a node, and one more query for an `fsync` through a handle that has not written, unless the file is delegated. A job that syncs its output has its first lines twice after it begins again.

**Not covered.** `syncfs` on another machine, which would have to list every job's output file. `--open-mode=truncate` still empties the file, as it is asked to.
