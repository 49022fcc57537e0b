# Set-id bits outlived an ordinary user's change

**Found by.** An independent test of the guards between users, by a model.

**How it showed.** A job had another user's file open. Its owner made it 6755 on another node, and it stayed so after the job's write, truncation or `fallocate`. In `/tmp`, `fallocate` left the bits on one node.

**Cause.** The writer's kernel decides from the mode that it has cached. In `/tmp` we have taken that duty over, and forgot it for `fallocate`.

**Fix.** From version 14, an ordinary user's commit says so, and the metadata service clears the bits along with it. A truncation does the same by a field that it had. `fallocate` first asks for the mode. A `chmod` that sets the bits first commits earlier writes, which must not clear them.

**Test.** `an_ordinary_users_change_clears_the_set_id_bits_that_were_set_before_it`, which failed before.

**Cost.** One question for each `fallocate` of a file that is not leased. A user other than root who has `CAP_FSETID` loses the bits too.
