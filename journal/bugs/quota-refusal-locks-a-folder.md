# One user's quota stalls a folder

**Found by.** A review of the documents, by a model.

**How it shows.** A user who is over the quota on files creates one. Other users on that node wait 3 s to change that folder.

**Cause.** The refusal waits in case files have just been deleted, and the kernel keeps the folder locked until we answer (`open_last_lookups` in `fs/namei.c`).

**Tried.** [Refusing at once](../patches/refuse-by-a-quota-at-once.patch) if the leader knows of no deleted file that is about to go. The test passed. But a user at the limit who closed a removed file and made another got `EDQUOT` in 4 of 5 tries,
and in none of 5 without the patch. The leader hears of a `close` only by the next heartbeat, and of another node's deletions only once they are saved.

**Why it stays.** That wrong error is worse than the delay. Answering `ESTALE` would free the folder, and let us wait before the kernel's second try. But there is only one such try, which other races need, and a `write` gets none.

**Test.** `a_refusal_by_a_quota_delays_no_other_user_in_that_folder`, which is expected to fail.
