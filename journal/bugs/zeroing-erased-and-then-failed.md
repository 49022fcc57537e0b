# Zeroing erased synced data and then failed

**Found by.** An independent test of files, by a model.

**How it showed.** `fallocate -z` of a file that a snapshot showed gave `ENOSPC`, and the range read as zeros.

**Cause.** It was three changes: reserve the holes, punch, reserve the rest. The punch freed nothing, since the snapshot kept the chunks, so the last was refused.

**Fix.** One change, `Zero`, punches and reserves, or does neither. It counts on the erased bytes' room unless a snapshot or checkpoint keeps them.

**Tests.** `zeroing_erases_nothing_if_it_finds_no_room` and `zeroing_counts_on_the_room_of_the_bytes_that_it_erases_unless_a_snapshot_keeps_them`.

**Cost.** It needs version 16. A store that another thread makes to the range during the call may be dropped, also if the call then fails.
