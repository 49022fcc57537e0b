# A zombie lost its CPU time at a move

**Found by.** `no_clock_goes_back_at_a_move`, which failed once. Its child can exit one move before its parent waits for it.

**How it showed.** `wait4` gave almost no CPU time for a child that had used a fifth of a second.

**Cause.** A zombie was described by its status and name alone.

**Fix.** Its description has its times, and the part of them that its parent has yet to be credited with.

**Test.** `a_zombie_keeps_its_cpu_time_over_a_move`, which fails without the fix.
