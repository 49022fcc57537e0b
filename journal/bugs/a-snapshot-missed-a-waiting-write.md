# A snapshot lacked a write that had waited for a buffer

**Found by.** An independent test of an earlier fix, by a model.

**How it showed.** Each of 64 workers wrote a block and then made a marker file, over a link of 400 Mbit/s. A snapshot had markers without their blocks.

**Cause.** A write asked whether a snapshot was awaited only when it arrived. One that then waited for a buffer was in no batch when the node committed all its batches, and later returned unsaved.

**Fix.** A write asks again once it is buffered, and is committed before it returns if a snapshot is awaited.

**Test.** `a_snapshot_has_the_writes_that_were_waiting_for_buffers` runs the script that showed the bug.

**Cost.** None.
