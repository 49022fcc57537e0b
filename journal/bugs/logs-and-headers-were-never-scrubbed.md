# Logs, snapshots and packs' headers were never scrubbed

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One byte of the names log was damaged on each running storage node in turn, with time for a scrub and all copies shown in between. After the next `down` and `up`,
the files were gone. The managers' logs and all snapshots shared the flaw, and so did the header of a small chunk.

**Cause.** A replica read its files only at a start, and an idle one never wrote them again. The scrub read a chunk's bytes, but not the header by which a start finds it in its pack.
So such damage added up unnoticed, until no good copy was left.

**Fix.** A replica reads both its files back from the disk now and then, and writes a damaged one anew from memory. The check of a chunk covers its header, or its file's size.

**Tests.** `files_that_rot_on_every_running_member_in_turn_are_mended_before_a_restart_needs_them`, `a_damaged_header_or_size_is_found_by_the_scrub_and_not_only_by_the_next_start`.

**Cost.** Each replica reads its files every 15 s, or at 1 MiB/s if they are larger. The scrub makes a second read for each small chunk.
