# A file got the time of its close

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A target that was written before its source changed, and closed after, looked newer, and `make` left it. A time that `utime` set after stores to a mapping was overwritten.

**Cause.** A commit stamped the file with its own time. Stores to a mapping were committed after the `utime`.

**Fix.** A commit carries the time of its last write, which the file gets unless that lies before its last change or in the future.
At first that mended only the time of modification, and not for a file dated in the future. The time of change still moved with the commit, so `tar` said that a file had changed as it was read.
Setting a time first collects the stores to mappings.

**Tests.** `a_files_time_is_that_of_its_last_write_and_not_of_its_close`, `saving_a_write_moves_neither_of_its_files_times`

A store to a mapping gets the time of its write-back, which POSIX allows.

**Cost.** A field in each commit, on the wire and in the log. `utime` drops the cached pages of a file that is open for reading and writing.
