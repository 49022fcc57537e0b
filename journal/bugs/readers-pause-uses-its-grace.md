# A reader's own pause used up its grace time

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** On a starved host a job was killed because its memory was "out of reach for 30 s", while both memory nodes served another job.

**Cause.** A read's grace time ran on the clock. A reader that got no CPU for that long, with one request lost or late, gave up without asking again. We did not show that this is what struck that job:
its memory nodes' read threads [were starved too](starved-nodes-taken-for-sick.md).

**Fix.** Each round of a read counts for no more than its timeouts allow, which is 3 s.

**Test.** `a_readers_own_pause_does_not_use_up_its_grace_time`.

**Cost.** None.
