# Scripts lacked parts of Slurm's environment

**Found by.** An independent test, which read the source of Slurm 24.05.

| How it showed | Cause | Fix |
|---|---|---|
| `cd $TMPDIR` entered the home folder, where the script then cleaned up. A `TMPDIR` that the job could not write to made `mktemp` fail | The node only removed the variable if it lay below the host's `/tmp` | The job's first process makes the folder or falls back on `/tmp`, as the user and inside the job |
| Two jobs that each wrote `report.$HOSTNAME` left one file | The submitter's variable was passed on | A script gets its node's name. So does any task that has the variable |
| With `--export=A=1`, a script ran the system's program and not the one that the user's profile chooses | Variables were only removed | The script begins as `job-login`, which runs a login shell inside the job and puts the given variables on top of that shell's |
| `SLURM_JOB_ID=7 srun ...` started a new job | The table of variables lacked it | It stands for `--jobid` |

The first three share a cause: the variables were settled where the job's folders, user and host name are not at hand. Now `shim/src/init/environment.rs` settles them just before the `execve`.

**Departures from Slurm.** Its tasks on other nodes keep the first node's `HOSTNAME`. Ours get their own, since a `bash` there had the right name before the variable was exported.
It gives up on a slow profile after two minutes, and may then run the script without it. We wait, within the job's time limit.

**Not chosen.** Loading the profile on the login machine: jobs have another home and another system image. A wrapper in `sh`: it cannot put arbitrary variables back on top.

**Tests.** The four in `slurm/environment.rs`.

**Cost.** One login shell for each job with such an `--export`. A node of 0.5.0 ignores the request.
