# Four of Slurm's behaviours had been guessed

**Found by.** A day as a new user, by a model, and a reading of Slurm 24.05's manual and source.

| | We did | Slurm does, and now we do | Source |
|---|---|---|---|
| Variables | Always set `SLURM_CPUS_PER_TASK`, so `${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE}` gave one thread on a whole node | Sets it only with `-c`, `SLURM_NTASKS` only with `-n` or `--ntasks-per-node`, and `SLURM_MEM_PER_NODE` only without `--mem-per-cpu`. With no number of tasks, `SLURM_TASKS_PER_NODE` counts those that fit | `src/common/env.c` |
| `sacct` | Left `TotalCPU` empty for a job that had not run, which crashed `reportseff` | Gives `00:00:00`. Such a job has 0 `AllocCPUS`, no `Planned` time while it is not eligible, and the `Start` `None` once cancelled | `src/sacct/print.c` |
| `SIGKILL` | After 10 s | After 30 s | slurm.conf(5), `KillWait` |
| Contradictions | Took the last of `--mem` and `--mem-per-cpu`, and accepted `--exclusive` with `--oversubscribe` or `--overlap` | Refuses them. A variable yields to a written option | `src/common/slurm_opt.c`, `src/srun/opt.c` |

**Not taken.** Slurm's submitter sets a variable and its node only corrects it. Here the submitter lists the variables to omit, or a job that was queued before the upgrade would lose one that it had asked for.
Slurm also refuses `--mem` on the command line beside `--mem-per-cpu` in the script. We keep accepting that, since the manual promised that the command line wins, and refusing it would help nobody.

Two more were mended later, by `src/sacct/print.c`: `sacct` gives `CANCELLED by UID` for a job that a user has cancelled, and takes 128 off an exit code above 127.
`only_sacct_names_who_cancelled_a_job_and_takes_128_off_a_high_exit_code` checks them.

**What remains.** A step's line never says who cancelled it.

**Test.** Four tests at the end of `slurm/values.rs`, which fail with 0.4.0.

**Cost.** A script that reads one of these variables without giving its option needs a default. A job that ignores `SIGTERM` holds its node for 20 s more.
