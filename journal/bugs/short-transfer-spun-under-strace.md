# A short transfer spun for ever under `strace`

**Found by.** An independent test.

**How it showed.** Under `strace`, `cp` never ended, and a non-blocking `write` of more than its pipe took never returned. Nor did a `recv` with `MSG_WAITALL` at the end of a stream.

**Cause.** A debugger is told of a call's end at a pause. But a pause takes any short count for its own doing, and makes a call for the rest. That call moved nothing, its end asked for another pause, and so on.

**Fix.** When a call for the rest has ended for good, every pause leaves its registers alone until the thread has moved on (`Restart::note_end`). Sparing only the first pause did not do: the debugger's release of the thread is a second.

**Test.** `a_transfer_that_rightly_ends_short_ends_under_strace`.

**Cost.** None without a debugger.
