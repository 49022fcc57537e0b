# A silent login machine holds up the writers of a file that it only has open

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A login program had a file open for reading and writing, and never mapped it. While its mount was stopped, a job's `fsync` or truncation of that file waited. For truncations that is new [since they wait for mappings](changes-that-missed-mappings.md).

**Cause.** FUSE sends no request for an `mmap`, or for a store to a cached page (`fuse_file_mmap` and `fuse_page_mkwrite` in `fs/fuse/file.c`). So a silent mount may have a mapping that it did not have when it was last heard.

**Fix.** None. These were considered:

| Way | Why not |
|---|---|
| Stop waiting after 3 s | The program may have stored to a page that lacks the write, and that store is lost with no error |
| Count only the files that `/proc` shows as mapped | The same, for a mapping made since the last look |
| Give the claim up while the file has no cached page | An idle database would lose its cache every few seconds, since we do not see reads that hit it. And a new mapping would get `SIGBUS` beyond the old size |
| Give the mount up after 3 s | Any short pause would cost all its programs their locks and open files |

**Test.** `a_silent_login_machine_holds_up_no_writer_of_its_open_file_for_three_seconds` and `a_file_that_was_written_a_while_ago_is_truncated_without_asking_a_login_machine`, which are expected to fail.

**Cost.** A wait of up to the grace time.
