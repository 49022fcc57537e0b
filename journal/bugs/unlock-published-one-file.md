# Giving up a lock file published no other file

**How it showed.** Two jobs numbered the lines of a log under a lock file. Each kept the log open for appending, and opened it anew to count. Of 200 numbers, 30 were repeats. Such a late write could also undo one that the lock's next holder had synced.

**Found by** a tester of files, on a running rack.

**Cause.** An unlock committed only the file that was locked. The log's line waited its half second.

**Fix** (`locks.rs`). An unlock or a conversion commits every file that the job has written, as a rename does. A login machine counts as one job.

**Test.** `giving_up_a_lock_file_publishes_writes_to_other_files_that_stay_open`.

**Cost.** An unlock waits for those commits, which on a login machine may be other users'. A job that appends a line to an open log after each SQLite `SELECT` made 1,500 in 5 s, and 24,600 before.
Shared locks are not exempt, since writers may share a lock that a copier takes alone.

**Not taken.** Collecting the stores to other files' mappings. That drops all their pages, which a database would suffer at each query.
