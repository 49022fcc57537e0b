# `msync` with `MS_ASYNC` publishes nothing

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job stored to a mapping, called `msync` with `MS_ASYNC`, which returned 0, and ran on. Another machine still read the old byte 41 s later. With `MS_SYNC` it read the new one.

**Cause.** Linux does nothing for that flag, so no request reaches the file client, and the supervisor does not trap the call.

**Fix.** None was attempted. In a job, the supervisor could trap the call and have the stores written back. A login machine has no supervisor.

**Test.** `an_asynchronous_msync_publishes_its_stores`, which is expected to fail. The script is `asynchronous_msync_publishes_nothing.py`, which also waits for 10 s.
