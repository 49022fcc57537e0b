# A checkpoint killed a job whose `/tmp` was over a quota

**Found by.** An independent test of quotas, by a model.

**How it showed.** A job with a quota of 1M wrote 4M of small files to `/tmp`, and completed if left alone. `suspend`, `move` and `checkpoint` each ended it as `FAILED`.

**Cause.** Such files are accepted without the quota, and sent after 5 s. Those commands send them at once, and a refused write was dropped.

**Fix.** The refusal goes to the command. The writes are kept, and are sent again 5 s later (`inode/reprieve.rs`). A suspension is refused too. We first kept the writes for as long as the job was suspended, but its dirty pages then hung other jobs' `/tmp`.

**Test.** `a_job_whose_tmp_is_over_its_quota_gets_no_checkpoint_and_keeps_its_files`.

**Cost.** Such a job cannot be suspended until it has deleted those files.
