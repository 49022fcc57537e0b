# One refused `write` failed every other writer of the file

**Found by.** An independent test of quotas, by a model, which left it as a lead.

**How it showed.** A job's append got `EDQUOT`. Another job on that node had the file open, and from then on its overwrites, `fsync` and `close` failed too, though they needed no quota.

**Cause.** Every failed commit counted as a loss for all of the node's open descriptors. But near a limit each `write` waits for its commit, with the inode's lock held, so a refusal takes no bytes but that call's.

**Fix.** Such a refusal is kept only by the descriptor that it hit (`inode/losses.rs`). That one still fails until it is closed, so that a program which checks only `close` leaves no gap unnoticed.

**Later.** A login mount's writes [moved into the page cache](direct-read-into-a-mapping.md), and the test failed every time. The kernel follows an `O_SYNC` write through the cache by an `fsync` of its own,
so we answered the write at once and counted its bytes as accepted. But the program's call still waits, and fails with them. Such a write now counts as awaited, on jobs' descriptors with `O_RDWR` too.

**Test.** `a_refused_append_fails_no_overwrite_through_another_descriptor`, which failed before.

**Cost.** None.

**A flaw in that fix.** `a_quota_fails_a_job_whose_output_it_cuts_short_but_no_job_for_being_resumed` then failed. Pid 1 hears of a job's refused output through a descriptor of its own, which after a move is another open file.
So descriptors of output files still hear of every refusal.
