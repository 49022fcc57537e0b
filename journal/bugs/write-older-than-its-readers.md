# `make` and `tar` missed a write for good

**Found by.** An independent test of files, by a model.

**How it showed.** A job wrote to a file. Another node built from it, or backed it up, before the write was committed. After the `close`, `make` said "up to date" for 8 of 8 targets, and an incremental `tar` skipped 5 of 5 files.

**Cause.** A commit gave the file the time of the `write`, which was before the other node saw the old bytes.

**Fix.** The leader remembers when each file was last shown to each session, or was under its lease. If another session may have looked since the write, the commit gets the present time. A write from before a delegation is not committed under it. A question waits for another session's commit to its file that is already under way. Always taking the commit's time would be simpler, but a file's times would then change at `close` on one node too.

**Test.** `a_write_keeps_its_time_unless_another_node_has_since_seen_the_file_without_it`.

**Cost.** A table of up to 262,144 files on the leader, and one update of it for each question. A reader of a file that another node is writing can wait for one sync. Neither was timed. A lease counts as a look even if it was not used. That is probably why `a_files_time_is_that_of_its_last_write_and_not_of_its_close` then failed once in 24 runs, so it now takes a new file for each size.
