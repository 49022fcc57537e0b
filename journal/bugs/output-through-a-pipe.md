# A job's output file lagged behind the job

**Found by.** Running Cromwell on a rack.

**How it showed.** `sbatch -o out --wrap 'echo 42 | tee out'` left `42` in the file twice, in nearly every run, and Cromwell could not read its tasks' results.
Writes of over 4 KiB from two processes of one job also mingled, which [torn-output](torn-output.md) had left open.

**Cause.** The job got a pipe, which pid 1 copied to the file later. With the file itself, `tee`'s second write lands on its first.
`srun -n 2 -o out.%t` copied in the same way, where Slurm gives each task its file.

**Fix.** A job gets a regular output file itself, opened to append. So does a task whose file is named for it or its node, unless `--label` is given. The pipe had two uses, which are now met otherwise:

- **A failed write must fail the job,** though a script goes on after `echo` has failed. A descriptor of a rack's file reports every loss since it was opened.
  Pid 1 keeps one, and closes a copy every 20 s and at the end. `srun` does so at the end of its step. A device or FIFO has no such memory, so it is still copied to.
- **`echo > /dev/stderr` must not empty the file,** as it does under Slurm. The supervisor stops every `open` for writing already. It now reads the first 32 bytes of the path.
  If that names a descriptor of an output file, the call appends instead. Those descriptors are marked with `O_ASYNC`, which does nothing to a regular file.

| Other ways to keep `/dev/stderr` harmless | Why not |
|---|---|
| Do as Slurm does | Scripts that run here today would lose their output silently |
| The file client ignores a job's truncation of its own output | It cannot tell `/dev/stderr` from the file's name, and `tee out` must truncate |
| Append for every descriptor that has `O_APPEND` | It would change `{ ...; } >> file`, which behaves as on Linux now |
| The supervisor remembers the job's first descriptors | That misses `srun`'s files, and is one more thing for a checkpoint to save |

**What it broke.** `a_job_waits_for_its_last_attempt_as_long_as_that_nodes_own_settings_let_it_run` failed. With the monitor frozen, the shim killed the job in time, but each process hung in
closing its output, and so never closed its socket. Any job with an open file in `/rack` had that fault, and now every job has such a file. The shim therefore shuts the job's sockets down when it kills it.
Telling the kernel not to report those closes (`FOPEN_NOFLUSH`) would have done too, but a process's `fcntl` locks on its output would then outlive it.

**Logs keep their pipe.** No job can name its log, so nothing can be doubled, and the copy is where a log's bound is kept exactly. Long writes can mingle there, as in any pipe and as with `run`.
POSIX keeps a write to a pipe whole only up to `PIPE_BUF`, and `fstat` tells the job that it has one. Of 2,000 lines from two processes, none of 4,096 bytes was torn. At 10,000 bytes, 12 were torn in a log, and 26 on plain Linux through `| cat`.
A larger pipe only makes that rarer, and a local file would have no bound while pid 1 lags. Giving the job the log itself would end it, but 20,000 `echo`s take 0.32 to 0.35 s to a file and 0.07 to 0.09 s to the pipe.

**Cost.** Seconds for a whole job, the least and most of three runs on four CPUs of a busy machine:

| Job | Pipe | File |
|---|---|---|
| `true` | 0.04 to 0.07 | 0.04 to 0.05 |
| 100,000 lines by the shell's `echo` | 0.44 to 0.50 | 1.5 to 2.1 |
| 2,000 runs of `/bin/echo` | 3.0 to 3.3 | 7.3 to 9.0 |
| 2,000 runs of `/bin/true` | 2.4 to 2.5 | 2.7 to 3.5 |
| `seq 20000000` | 0.75 to 0.98 | 0.89 and 1.8, in two runs |

So each `write` costs 11 µs more, and each process that has printed waits 2 ms at its exit for the commit, as with `>> file`.
The 2 ms could be saved by not committing when a marked descriptor is closed. We did not build that: a step on another node could then miss what an earlier command had printed.

**Tests.** `what_a_job_or_a_task_has_written_to_its_output_file_is_there_when_the_write_returns`, `long_writes_of_a_batch_jobs_processes_to_its_output_are_not_mingled`,
`opening_a_standard_stream_by_name_overwrites_none_of_a_jobs_output`, `a_job_that_ignores_a_failed_write_of_its_output_does_not_succeed`.
