# A time limit at the end of time

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A user gave a job a limit of 2^63 seconds less the node's uptime, and had it begin in the last millisecond of a second.
The compute monitor aborted, and every job on it died. A few tries were enough.

**Cause.** Tokio's timers take a deadline that the clock cannot name for "never". But they round one that it can name up to a millisecond, and that addition panics.

**Fix.** `JobSpec::time_limit` gives no limit beyond a hundred years. The warning before the limit goes by the same.
No other timer gets a user's number: a submission's age is only compared.

**Test.** `a_time_limit_at_the_end_of_time_crashes_no_monitor`.

**Cost.** None.
