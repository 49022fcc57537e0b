# A job took a part of its input for the whole

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** When reading standard input failed halfway, `run -- wc -l` printed the count of the part and exited 0. `srun -n2` did the same.
Reading the code found a second way: when `run` was killed, the monitor closed the job's input before the job had been stopped. So
`cat > new; mv new good` could replace a good file.

**Cause.** A pipe can pass on an end but no error, and every error became an end.

**Fix.** After a failed read the pipe stays open, and the job or step is killed with the reason. The monitor keeps a cancelled job's input
open until the job is over. Two errors still mean the end: an input that is not open for reading, as under `nohup`, and a terminal that has hung up.

A socket in place of the pipe could deliver `ECONNRESET`, but `/dev/stdin` cannot be opened on one.

**Test.** `a_job_never_takes_a_part_of_its_input_for_the_whole`

**Cost.** A job that would never have read its input is killed too if that fails.
