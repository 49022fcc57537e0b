# Set-id bits were cleared from an old mode

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Found by reading. A user had a file of mode 4777 open. On another node it was made 4600, and the user's next `write` made it 777.
The other way round, root's `chown` kept set-id bits that the file had got within the last second.

**Cause.** The kernel, and for direct writes the file client, cleared the bits by sending a whole mode, worked out from attributes that may be a second old or more. Nothing checked it.

**Fix.** A change now says `clears_set_id`, and the tree takes the bits from the mode that it has. Every change of owner or group says so.

Also by reading: an `open` with `O_CREAT` that lost a race with another node opened the winner's file unseen by the kernel, and so in spite of `fs.protected_regular`.
In a sticky folder the kernel now judges another user's file itself.

**Tests.** `clearing_a_set_id_bit_brings_no_old_mode_back`, `a_file_that_is_given_away_keeps_no_set_id_bit_that_it_has_just_got`, `a_strangers_file_that_has_just_appeared_in_a_sticky_folder_is_judged_as_by_the_kernel`.

**Cost.** One more byte in each change of attributes, in the protocol and in the names group's log.
