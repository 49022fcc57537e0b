# A compute node could not start if its launcher ignored `SIGCHLD`

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Under such a launcher, `up` said that compute-0 "cannot open the folder of logs: Transport endpoint is not connected".

**Cause.** An ignored signal stays ignored across `execve`. The kernel then reaps children at once, so the wait for the shell that starts the FUSE watchdog gave `ECHILD`, and the mount ended.

**Fix.** `node` and `mount` first give `SIGCHLD` its default action. Other commands leave it alone, since a job inherits what its submitter ignores.

**Test.** `a_rack_comes_up_though_its_launcher_ignores_sigchld`, whose script failed without the fix.

**Cost.** None.
