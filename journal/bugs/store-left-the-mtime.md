# A store to a mapping left the file's time as it was

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job stored to a mapped file and kept the mapping. Its mtime was unchanged 40 s later, so `make` and `rsync` in the same job skipped it.

**Cause.** Without its write-back cache, FUSE tells us of a store only when the page is written back.

**Fix.** A job's `stat` of a file that is mapped for writing on its node has the dirty pages written back first. A login machine is left as it was, which POSIX allows. It cannot tell a mapped file from one that is open for reading and writing, and opening each would break programs' leases.

**Tests.** `a_store_in_a_job_gives_its_file_a_new_time_at_once_and_only_once`. It was written with the fix.

**Cost.** Such a `stat` waits for the write-back. Any `getattr` of such a file looks at its caller's system call. Neither was timed.
