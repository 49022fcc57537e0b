# Later changes overtook a file that had been filled and unmapped

**How it showed.** A program opened and mapped a file, closed it, filled 20 MB and unmapped it. Its script then synced a file `done`. Another node read old bytes, and after the writer's node was killed, `done` was there and 17 MB were not.

**Found by** a tester of files, on a running rack.

**Cause.** `munmap` waits only until we have taken its write-backs. No `close` follows, and nobody waits for a release.

**Fix** (`file-client/src/files/`). A job's changes to names and attributes, its `fsync`s and its `close`s of written files first commit the stores that have been written back, to any of its files. A login machine counts as one job.

**Test.** `a_file_that_was_filled_and_unmapped_is_saved_before_its_writers_next_change`.

**Cost.** Those calls wait for such stores, also of files that are still mapped.

**Left open.** With no such call in between, another machine could read the old bytes for a moment. That is [fixed for jobs](unmapped-stores-came-late.md).
