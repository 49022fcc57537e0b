# A move lost the `SIGSTOP` of a small process

**Found by.** An independent test, by a model.

**How it showed.** A parent throttled its worker with `SIGSTOP`, `waitpid` and `SIGCONT`. After a few moves the worker ran on, and the parent waited for ever.

**Cause.** No mask holds `SIGSTOP` back, so a frozen thread takes it as soon as it makes a call for the supervisor. A description checked for stopped threads before its first such call, and for pending stops after it.
A small process maps its own workspace, and took the signal between the two checks.

**Fix.** A description counts only if every thread is at an ordinary pause once all calls have been made. That covers each place where a thread is borrowed, and signals from outside the job too.

**Test.** `a_job_is_not_saved_without_a_sigstop_that_came_as_it_froze` sends the signal to a frozen job.

**Cost.** None. The description is tried again, as for any stopped process.
