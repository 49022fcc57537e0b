# Timers and sleeps went wrong after a move

**Found by** an independent test of moves, by a model.

**How it showed.** In six ways.

| After a move | Cause | Now |
|---|---|---|
| A deleted timer's signal killed the job | It was queued again as a plain signal | The rebuilt timer queues it, by an expiry in the past |
| `timer_getoverrun` gave 5 ticks of 360 | The kernel counts overruns only as the signal is taken | The move is refused while a timer's signal from before the freeze is pending |
| A timer on `CLOCK_THREAD_CPUTIME_ID` counted the first thread | `/proc` shows only "the caller" | `timer_create` is trapped for such clocks, and the maker is noted |
| A sleep on `CLOCK_TAI` never ended | Its expiry was taken for a monotonic time | The sleep's own clock is read |
| A sleep on a CPU clock ended at the wrong time | That clock begins again at zero | The move is refused |
| `sysinfo` and `/proc/uptime` disagreed | We answered with the machine's uptime | It follows the job's clock |

**Cause.** The kernel shows less of a timer than it knows.

**Fix.** See the table. Taking the signal from the original would show its overruns, but a checkpoint must not change the job, and the timer could not be set again exactly.

**Test.** `timers_keep_their_clocks_over_a_move_and_a_deleted_one_sends_nothing`, `state_that_the_kernel_does_not_show_refuses_the_move` and `a_resumed_jobs_uptime_follows_its_own_clock`. `a_job_whose_timer_keeps_ticking_can_be_moved` checks that not too much is refused, and passed before.

**Cost.** A freeze begins by reading each process's list of timers. Ticks that fall between the freeze and the description count as one.
