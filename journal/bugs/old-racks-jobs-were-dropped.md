# Copying an old rack dropped its jobs

**Found by.** An independent reading of the changelog, by a model.

**How it showed.** `copy-old-rack` succeeded, and the old rack's waiting jobs, records and logs were in no new rack.

**Cause.** It copied only files.

**Fix.** It refuses while jobs wait or run, and names them. It saves the records and logs as files. It starts a compute node for the logs only once it knows that no job can start.

**Test.** `the_files_of_a_rack_of_format_3_are_copied_whole` and its twin for format 4. They were not run without the fix.

**Cost.** None.
