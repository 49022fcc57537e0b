# `fallocate` promised room that the rack did not have

**Found by.** A review of the documents, by a model.

**How it showed.** `fallocate` of twice the rack's size succeeded, so a program that checks for room in that way failed only hours later.

**Cause.** It only set the size.

**Fix.** A call for over 1 MiB more than the file stores is compared with what `df` shows, and gives `ENOSPC`. It first waits for as long as deleted files keep freeing room. Quotas are not consulted.

**Test.** `fallocate_refuses_more_than_the_rack_has_free`

**A flaw in that fix.** An independent test of it, by a model, found that the call hung if another machine truncated the file during the check. The check lent the inode's lock to a task that waited for the kernel's size to fall,
which it cannot within a `fallocate`. It now waits as the rest of that call does (`fallocate_returns_although_another_node_truncates_during_its_check_for_room`).
The check also counted three copies for `/tmp`, and deducted a file's stored bytes from a range beyond its end (`fallocate_counts_two_copies_in_tmp_and_all_bytes_beyond_a_files_end`).

**Cost.** One round trip for such a call. A refusal takes 4 s, unless the size exceeds the whole rack's.

**What stays.** Nothing is reserved. `fallocate` promises that no write to the range fails for lack of room, but a chunk is never changed, so each overwrite needs new room, and a snapshot keeps the old. No finite reservation covers that.
Refusing the call would not help: `posix_fallocate` then writes to each block, and makes the same promise. `fallocate_never_promises_the_same_room_twice` is expected to fail.
