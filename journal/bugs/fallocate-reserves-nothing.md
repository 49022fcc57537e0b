# `fallocate` promised room that the rack did not have

**Found by.** A review of the documents, by a model.

**How it showed.** `fallocate` of twice the rack's size succeeded, so a program that checks for room in that way failed only hours later.

**Cause.** It only set the size.

**Fix.** A call for over 1 MiB more than the file stores is compared with what `df` shows, and gives `ENOSPC`. It first waits for as long as deleted files keep freeing room. Quotas are not consulted.

**Test.** `fallocate_refuses_more_than_the_rack_has_free`

**Cost.** One round trip for such a call. A refusal takes 4 s, unless the size exceeds the whole rack's.

**What stays.** Nothing is reserved. `fallocate` promises that no write to the range fails for lack of room, but a chunk is never changed, so each overwrite needs new room, and a snapshot keeps the old. No finite reservation covers that.
Refusing the call would not help: `posix_fallocate` then writes to each block, and makes the same promise. `fallocate_never_promises_the_same_room_twice` is expected to fail.
