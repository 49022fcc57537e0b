# Two nodes that appended to two logs and renamed one each hung for ever

**How it showed.** Both stayed in `rename`, could not be cancelled, and kept the folder locked. Once [changes waited for stores](changes-overtook-an-unmapped-file.md), `chmod` did so too.

**Found by** a tester of that fix, on a running rack.

**Cause.** The call waits for the job's other writes, with its own file locked. A node's turn to append to that file ends only with a touch, which needs the lock. So each node waited for the other's turn.

**Fix.** A request for which the kernel has locked a file first notes that no `write` to it is under way, as `fsync` does. A `write` with `O_DSYNC`, which cannot say so, waits for no other file.

**Tests.** `a_rename_that_waits_for_one_logs_turn_keeps_nobody_from_appending_to_its_own`, and `nodes_that_append_to_two_logs_can_each_rename_or_change_one`.

**Cost.** While its job has writes that are not committed, a rename or `unlink` looks its names up once more.
