# Repairing `/tmp` gave other jobs `ENOSPC`

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** One job's `/tmp` filled 70% of three storage nodes, and one was rebooted. Within 5 s another job could not write 200 KiB.

**Cause.** Repair left writers their sixteenth of a disk only while a chunk still had two copies, and a chunk of `/tmp` begins with two.

**Fix.** It leaves that room for chunks of `/tmp` too, while their other copy is only away.

**Test.** `repair_of_tmp_leaves_writers_room_too`.

**Cost.** On such a rack, a sixteenth of a disk more of `/tmp` has one copy until the node is back. `status` says that chunks are short.
