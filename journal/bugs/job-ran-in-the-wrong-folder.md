# A job ran in the folder that had taken the place of its own

**Found by.** A tester of the clients, on a running rack.

**How it showed.** A job did `mv run run.old; mkdir run` while a login shell was in `run`. That shell's `sbatch` read the script from `run.old`, ran it in the new `run`, and overwrote a result there.

**Cause.** `getcwd` asks no file system, and gave the old path. If it failed, the job ran in `/tmp`.

**Fix.** `run`, `submit` and `srun` check that the path leads to their folder. If not, they look up its present name and those above it, which moves them in the kernel too. A folder that is gone is refused.

**Test.** `a_job_runs_in_its_submitters_folder_though_another_machine_has_moved_that`.

**Cost.** Two `stat` calls for each submission. From a deleted folder, a job needs `-D` with an absolute path.
