# An ignored signal from outside cut a write short in a process that had just started threads

**Found by.** CI.

**How it showed.** `ignored_signals_from_outside_the_job_cut_no_call_short_beside_another_thread` failed once, and then in 3 of 48 runs on crowded CPUs.

**Cause.** By reading: a process with one thread was not paused when pid 1 [announced a signal](threads-outrun-a-signal.md), and could start threads before that was sent.

**Fix.** It is paused too, if it has set the signal to `SIG_IGN`. The same window stays for signals that are ignored only by default, such as `SIGWINCH`, since every process would have to pause for those.

**Test.** That test, which then passed 120 runs of 120.

**Cost.** A look in `/proc` for each process, at each signal from outside the job.

## The fix stalled jobs of many processes

An independent test of this fix, by a model, cancelled a script whose 1,500 idle workers ignored `SIGTERM`. The script's handler could not run six short commands in its 10 s of grace.
After each stop, the supervisor looked in `/proc` at every process that had yet to pause, so its work grew with the square of their number.

A process that still has one thread once the signal has been sent is now let go with no look. That thread takes the signal before it runs any more of its code.
The handler then saved its result after 2.9 s in two runs, as it did before either change. Without this change it never did.
No test of that is in CI, since starting the workers takes 40 s on a busy host, and the verdict depends on the host's speed.
