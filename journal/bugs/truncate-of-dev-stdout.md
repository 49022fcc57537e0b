# `truncate` of `/dev/stdout` emptied a job's output

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job called `truncate("/dev/stdout", 0)`, and completed without its earlier output. By the code, so did an `open` for reading with `O_TRUNC`, `> /proc/self/root/dev/stdout`, and `srun -o` with a link to `/dev/stdout`. And `> /proc/self/cwd/7` appended, if the output file was named `7`.

**Cause.** Only opens for writing [were checked](link-to-dev-stdout.md). That check could tell that a path needed some link in `/proc`, but not which, so it guessed from the last name. `srun` opened its files for appending, and then called `ftruncate`.

**Fix.** The file client follows the path one name at a time, and sees whether the last link is in `/proc`. It does so for a change of size too, which then gives `EINVAL`, as for a pipe. `srun` empties its files by an `open`.

**Test.** `no_path_to_a_standard_stream_lets_a_job_truncate_its_output`, which fails without the fix.

**Cost.** A truncation of a running job's output file looks its path up twice. If a rename of that file holds the second lookup up, the truncation fails after 8 s. `ftruncate` on descriptor 1 itself still empties the file, as under Slurm.

**What a later test found.** Under `umask 222`, that second `open` of a new file failed. `srun` now skips it for an empty file. This has no test in the suite.
