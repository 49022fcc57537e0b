# One user's quota stalls a folder

**Found by.** A review of the documents, by a model.

**How it shows.** A user who is over the quota on files creates one. Other users on that node wait 3 s to change that folder.

**Cause.** The refusal waits in case files have just been deleted, and the kernel keeps the folder locked until we answer (`open_last_lookups` in `fs/namei.c`).

**Why it stays.** No fix was tried. The leader does not know of deletions that another node has yet to save, or that a removed file has just been closed. An answer at once could give `EDQUOT` to a user who has just made room, which is worse.

**Test.** `a_refusal_by_a_quota_delays_no_other_user_in_that_folder`, which is expected to fail.
