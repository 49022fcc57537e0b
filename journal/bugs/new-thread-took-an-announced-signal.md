# An ignored signal from outside cut a write short in a process that had just started threads

**Found by.** CI.

**How it showed.** `ignored_signals_from_outside_the_job_cut_no_call_short_beside_another_thread` failed once, and then in 3 of 48 runs on crowded CPUs.

**Cause.** By reading: a process with one thread was not paused when pid 1 [announced a signal](threads-outrun-a-signal.md), and could start threads before that was sent.

**Fix.** It is paused too, if it has set the signal to `SIG_IGN`. The same window stays for signals that are ignored only by default, such as `SIGWINCH`, since every process would have to pause for those.

**Test.** That test, which then passed 120 runs of 120.

**Cost.** A look in `/proc` for each process, at each signal from outside the job.
