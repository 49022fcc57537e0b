# `fallocate` promised room that the rack did not have

**Found by.** A review of the documents, by a model.

**How it showed.** `fallocate` of twice the rack's size succeeded, so a program that checks for room in that way failed only hours later.

**Cause.** It only set the size.

**The first fix** only compared a call for over 1 MiB with what `df` showed, so eight calls could each be promised a quarter of the rack. A rack before version 15 still does that.

**Test.** `fallocate_refuses_more_than_the_rack_has_free`

**A flaw in that fix.** An independent test of it, by a model, found that the call hung if another machine truncated the file during the check. The check lent the inode's lock to a task that waited for the kernel's size to fall,
which it cannot within a `fallocate`. It now waits as the rest of that call does (`fallocate_returns_although_another_node_truncates_during_its_check_for_room`).
The check also counted three copies for `/tmp`, and deducted a file's stored bytes from a range beyond its end (`fallocate_counts_three_copies_in_tmp_and_all_bytes_beyond_a_files_end`).

**Fix.** The inode lists the holes that are reserved. They count as the file's bytes in quotas, and the metadata service refuses a commit whose chunks would take room that is reserved for other bytes. The writer then waits for deleted files and for compaction, as on full disks.
A commit spends the reservation that it covers. Three details were needed to keep the promise:

| Detail | Without it |
|---|---|
| Free room is also counted by the chunks' lengths | A disk's count lacks each new chunk's third copy for a while, so a fast writer overshoots by up to half |
| A 32nd more is set aside, for small overwrites | A mapped page that is written back half full is partly overwritten by its next commit, whose refusal kills the job. Even one `memcpy` does that, since it stores its first 64 bytes last. At first about one run in ten still failed, because the total that `df` shows dips while one disk's copies are not counted yet. Now the disks' own total is used, and a commit brings the slack of what it spends |
| A reserved write that meets full disks tries again for 30 s | Others' chunks are on the disks until their commits have been refused |

**Not chosen.** One number for each file, with no ranges: a program that calls `fallocate` on all of a growing file would reserve the same holes each time. Reserving on the chunk stores: a chunk's disks are known only once it has an id.
Covering overwrites: a chunk is never changed and a snapshot keeps the old one, so no finite reservation can.

**Tests.** `fallocate_never_promises_the_same_room_twice` and the others in `reservations.rs` failed before. `each_byte_is_stored_reserved_or_lost_as_in_a_model_also_after_a_restart` checks the counts.

**Cost.** A log entry for each call, and a heartbeat after one of over 1 MiB. A file with reserved room is not delegated. A suspended job's `/tmp` leaves the tree, so its reservations count in its quota but hold no room until it resumes.
