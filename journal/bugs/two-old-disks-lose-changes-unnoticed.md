# After two disks were replaced by old ones, programs went on as if nothing was lost

**Found by.** The author of [the fix for empty disks](two-empty-disks-lose-changes-unnoticed.md), by reading.

**How it showed.** One member of the names group was behind, and the two others came back from backups. A program had synced a write that the group no longer had.
Its next `write` and `fsync` succeeded, and left zeros in place of the first. Managers in that state kept a job that had ended as running for ever, if no id or epoch was in the lost part.

**Cause.** A census finds only what some member still knows, and an old disk looks like a current one.

**Fix.** Those who saw the lost entries are witnesses. A *mark* names a command by its term, its index and a random number of its leader's, since terms and indexes come again after such a loss.
Replicas keep each leader's last mark (`consensus/src/history.rs`). Every answer of the names group has a mark, and every request shows those that its client has seen.
A leader that lacks one, though a quorum confirms it, begins an era and says so in its log. So a client that has seen a lost change is never served as if it had not.

The managers' marks go to the names group within 50 ms, and to compute nodes with their orders. A replica that has restarted, or has answered a census without leading, lets no job begin until it has compared its log.

A tester of this fix found two holes in its first form. Marks named no group, so a mount that had outlived its rack ended every job of the next. And only a restart made a manager compare anew,
so one that had been paused gave ids again.

**Tests.** `a_mount_that_has_seen_what_two_old_disks_lost_takes_no_more_writes`, `a_job_does_not_run_twice_when_old_disks_lose_its_start_and_neither_an_id_nor_an_epoch`,
`a_mark_that_old_disks_have_lost_begins_one_era_though_the_log_has_passed_it_again`, `a_manager_that_was_paused_while_the_others_got_old_disks_gives_no_id_again`, `an_old_leaders_late_answer_is_still_shown_to_the_new_one`.

**Cost.** The protocol is version 10, and both disk formats are 7. Each command has 10 bytes more, and each request and answer about 25. The names group makes up to 20 more commits a second while the managers make any.
Such a loss ends all running jobs, and for the names group all mounts.

**Not taken.** An era whenever most members restart, which needs no witness, but would end every job each time.

**What cannot be fixed.** The changes themselves are gone: both their copies were replaced. And if no process that saw them still runs, nothing shows the loss. An answer needs only two members' disks,
so all others can be just as they would be had the change never been asked for. Only a further sync on another disk before every answer would tell, and that disk could be old too.
The rack then starts from a consistent earlier state. [The managers have since become witnesses](files-went-back-in-silence.md), which leaves only the last seconds before a crash.
