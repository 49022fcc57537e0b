# A job's output was emptied or garbled through `/dev/stdout`

**Found by.** Reading [the change that gave jobs their output files](output-through-a-pipe.md), and running the same scripts on the release before it.

**How it showed.** In a job with `-o`:

| Command | With the pipe | With the file |
|---|---|---|
| `srun -o /dev/stdout`, `sort -o /dev/stdout`, `echo > /proc/$$/fd/2` | Appends | All earlier output is gone, and the job succeeds |
| A program opens `/dev/stdout`, and if it can seek goes back to fill in a header | It cannot seek | `????bodyHEAD`, where Slurm gives `HEADbody` |

**Cause.** The supervisor replaced `O_TRUNC` by `O_APPEND` in such an open. But a program can also empty a file by `ftruncate`, and one that has not asked to append believes its seeks.
Names with a pid in them were not known.

**Fix.** Such a descriptor gets a mark of its own, `O_NONBLOCK` beside the two flags of an output file. The file client opens it with `FOPEN_NONSEEKABLE`, so `lseek` and `pwrite` fail as on a pipe.
The supervisor, which stops every `ftruncate` anyway, skips one to length 0 and refuses any other. That costs each `ftruncate` one read of `fdinfo`.

| Other ways | Why not |
|---|---|
| Refuse the `ftruncate`, as a pipe does | `sort` and `srun` see a regular file, and would give up |
| No seeks on the job's own descriptor 1 either | `sys.stdout.tell()` works under Slurm. That descriptor appends there too |
| Leave the open alone while the file is empty | `tee /dev/stderr` would overwrite what others append later |

**What it costs.** Programs that see a regular file and insist on seeking now fail with `ESPIPE`: `cp` of a sparse file, and Python's `shutil.copyfile`, which refused the pipe too.
`cp` says so and exits with 1, and the earlier output stays. On plain Linux the same `cp` succeeds and wipes that output out. We looked for a way to let it succeed, and kept the refusal:

| Way | Why not |
|---|---|
| Allow seeks, and append zeros for a gap | FUSE is not told of a seek, so it cannot allow only forward ones. Programs that test for seeking and then go back to a header work now, and would fail |
| Stop each forward `lseek` in the supervisor | A filter cannot tell descriptors apart, so every program that skips through a file would pay a stop for each skip |
| Put writes at their offset from where the file ended at the open | They would overwrite what other writers have appended since |

A link of the user's own to `/dev/stdout` was [dealt with later](link-to-dev-stdout.md).

**Tests.** `a_program_that_truncates_a_standard_stream_or_names_it_by_a_pid_empties_no_output`, `a_program_that_opens_a_standard_stream_by_name_cannot_seek_in_it`.
