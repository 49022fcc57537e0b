# The kernel kept old attributes

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With no fault. Under a lock, a store beyond the old size was dropped though `msync` succeeded. A new `open` read a short file, and another
node's `chmod` had no effect, while a local thread kept writing. A follower of a log read zeros. `link` gave `ENOENT` for a file that always had a name.

**Cause.** We left attributes to lookups and `getattr`. The kernel discards such an answer if a write has overtaken it, never asks on some paths, and applies the rest with no lock:
a larger size before it drops the old last page, and a count of links that an `unlink` then lowers again.

**Fix.** Those answers are made void. The kernel's copy changes only in the answer to a `setattr`, which we bring about ourselves, after dropping
older pages ([the design](../../docs/internals/file-client.md#the-kernels-copy-of-a-file)).

A touch counts only if no later version was taken up meanwhile. Without that rule, a lock on a busy host once showed the old size.

**Tests.** `a_lock_shows_the_present_size_to_calls_that_never_ask_for_it`, `a_new_open_reads_all_that_was_synced_although_a_local_writer_is_busy`,
`a_new_mode_holds_at_once_although_a_local_writer_is_busy`, `a_follower_of_another_nodes_log_reads_no_zeros_while_others_open_it`, `a_file_that_always_has_a_name_can_always_be_linked`.

**Cost.** The kernel keeps no name or attribute of `/rack`, so each step of a path takes two requests from it, where a busy one took none. After a change elsewhere, an `open` also waits for any `write` under way on its node.
In `/tmp`, a file that has had two names takes a request for each `write`.

**Failed.** Direct I/O for every handle: the kernel pins a `read`'s buffer, and eviction then loses the bytes. Checking permissions in `open`: the kernel's old mode still refused what the new one allowed.
