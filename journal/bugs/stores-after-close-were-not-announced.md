# A mapping lacked what an ended job had stored

**How it showed.** A job mapped a file, closed it, stored a byte and exited. A program on another machine that had the file mapped, and waited for that end, loaded the old value in 36 rounds of 40.
If it then stored that old value, `msync` succeeded and the store was lost.

**Found by** a tester of files, on a running rack.

**Cause.** Only `close`, `fsync` and `sync` of an open file [waited for other nodes' mappings](store-of-an-outdated-value.md). Stores that follow the last `close` are committed when the mapping ends, and nothing waited then.

**Fix** (`file-client/src/files/`). The end of a handle that could be mapped tells the other nodes too, and its file counts as unsettled until they have heard. A job's end waits for that on the files that it has written, and `sync` on all.

**Test.** `a_mapping_shows_what_another_machine_stored_before_its_job_ended_or_it_synced`.

**Cost.** Such a job's end waits for the file's other mappers, some 40 ms, as its `close` would. Other jobs' ends do not.
