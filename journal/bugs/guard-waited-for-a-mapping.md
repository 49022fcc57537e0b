# Three machines that wrote and truncated one file hung on it

**Found by.** An independent test of [the turns to truncate](racing-resizes-missed-mappings.md), by a model.

**How it showed.** A login machine and two jobs kept opening one file, making one call and closing it. After some rounds a truncation hung, or gave `EBUSY`, and every later `open` waited for it.

**How it was found.** A temporary build wrapped every `await` of the file client, and logged those that had lasted for 3 s. That showed two circles.

**Cause.**

1. A truncation waits for other nodes' guards, and its own node's mapping stands still meanwhile. A guard needed the inode's lock to make way. But an `O_SYNC` write, a `fallocate` or a truncation could hold that lock while it waited for the first node's mapping.
   We had taken the timeout out of this circle, and had a truncation wait for the guards before the kernel began it. One that began before its node's claim to map the file did not.
2. Before a `fallocate` is answered, the pages that the kernel may have filled with zeros are dropped. That drop could meet the locked page of a read that was waiting for the kernel's size to fall, which it cannot during a `fallocate`.

**Fix.**

1. No guard waits for a mapping any more: each of those three calls makes way itself once it has lasted 0.1 s (`make_way_during`). So a truncation can wait for the guards at any time.
   The early wait is gone, and with it a lock that two threads could both take for their own, and the `EBUSY` after 10 s.
2. The drop passes over the pages of such a read, which are still empty.

**Tests.** `a_guard_makes_way_for_a_truncation_while_its_own_call_waits_for_a_mapping` failed before. `three_machines_can_write_and_truncate_one_file_at_once` runs four rounds of the script that found the bug, which is too few to show either race often.
With twelve files at a time, the second circle formed once in some 70 rounds, and in none of 50 after the fix. `fallocate_waits_for_no_read_of_what_another_node_has_cut_off_meanwhile` forms it step by step, and fails if that fix is taken out.

**Cost.** A mapper's truncation makes three commits fewer, unless another node guards the file. Its node's write-backs of the file now also wait while it waits for the guards.

**Not chosen.** Lending the inode's lock in those calls, as `fsync` does. A borrower may drop pages or wait for a smaller size, and neither ends during a truncation.
