# A machine that kept stalling never fenced itself

**Found by.** An independent test of storage nodes, by a model.

**How it showed.** A cut-off compute node stalled for 1.2 s in every 3.2 s. Its job ran on beside its next attempt, with no end.

**Cause.** Every pause granted another 3 s to hear from the rack.

**Fix.** The time is granted once for each deadline, and is used up while the process runs.

**Test.** `a_machine_that_keeps_stalling_gets_time_to_hear_only_once`. The rule became a plain value with the fix, so only the reproduction on a rack was seen to fail.

**Cost.** None.
