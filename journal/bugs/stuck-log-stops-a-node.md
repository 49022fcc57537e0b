# A node whose log was stuck stopped serving, and still seemed well

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A memory node's log was on its spill disk, which was frozen. The node stopped for good, and `status` never named the disk.

**Cause.** Every thread wrote its own lines, and waited for as long as that took. This one was logging the disk's failure under the node's lock. Heartbeats log nothing, so they went on.
Any node or shim could stop that way, also behind a journal that no longer reads: a leading manager logs each verdict before it proposes it.

**Fix.** A thread of its own writes the log. Whoever logs waits 0.25 s at most, so that a process which ends next has said why. After one such wait nobody waits until the log has caught up.

**Test.** `a_disk_that_hangs_is_named_and_keeps_no_write_waiting`, whose node now has its log on that disk.

**Cost.** One more thread in a process that has logged. Beyond 256 KiB of unwritten lines, more are dropped. A panic's message still waits for the log.
