# Another machine can overwrite a running program

**Found by.** A review of the documents, by a model.

**How it shows.** `cp new program` succeeds while another node runs `program`, which then gets `SIGBUS`. It never runs the new bytes.

**Cause.** `ETXTBSY` comes from a count in one kernel's inode.

**Why it stays.** A fix is possible, and was not built. Each `execve` would take a lock, and each `open` for writing would test it. That is a log entry for each start, and a silent login machine would bar writers for the grace time.
Scripts that overwrite a program while its jobs end, which the manual has always allowed, would begin to fail.

**Test.** `a_program_that_runs_on_another_node_cannot_be_opened_for_writing`, which is expected to fail.
