# A program that another machine overwrote went on as a mixture

**How it showed.** `cp v2 prog` on another machine succeeded while a job ran `prog`. The job summed a table that was half of each version, and exited 0.

**Found by** a tester of files, on a running rack.

**Cause.** Only the kernel that runs a program refuses to write it. Ours dropped the old pages, and the job faulted in new ones.

**Fix.** A handle that was opened to run a file notes its version. While one with an older version is left, that machine reads nothing of the file into its cache, and opens it for nobody: both give `ETXTBSY`.
So the old program gets `SIGBUS` if it needs a page, as on NFS, and the new one can start once that has ended.

**Tests.** `a_program_that_another_node_overwrites_never_runs_the_new_bytes`, `a_program_that_has_ended_or_been_renamed_over_can_be_changed_at_once`.

**Cost.** A script counted as running until its interpreter was loaded, [which is fixed](script-was-busy.md).

**Not taken.** Refusing the writer, as Linux does. Each `execve` would need a lock in the names group, and each `open` for writing a question.
Shared libraries and running scripts are not guarded, and Linux does not guard them either.
