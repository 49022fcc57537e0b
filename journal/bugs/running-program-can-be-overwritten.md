# Another machine can overwrite a running program

**Found by.** A review of the documents, by a model.

**How it shows.** `cp new program` succeeds while another node runs `program`, which then gets `SIGBUS`. It never runs the new bytes.

**Cause.** `ETXTBSY` comes from a count in one kernel's inode.

**Tried.** Each `execve` [takes a shared lock](../patches/lock-running-programs.patch), and an `open` for writing of an executable file tests it. The test passed, but two others failed.
A job that ran a program from `/rack` could not be moved, and `a_program_that_has_ended_or_been_renamed_over_can_be_changed_at_once` got `ETXTBSY` for a program that had ended. We did not look for their causes.

**Why it stays.** A fix is possible, but would cost ordinary jobs more than the bug does. Without a lease, each start would need a log entry, and a silent login machine would bar writers for the grace time.
Scripts that overwrite a program while its jobs end, which the manual has always allowed, would begin to fail.

**Test.** `a_program_that_runs_on_another_node_cannot_be_opened_for_writing`, which is expected to fail.
