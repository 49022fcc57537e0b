# A newcomer's trial

## The question

Can somebody from a Slurm site move a pipeline to the rack, and find out why it is slow, by the manual alone? A model tried it, not a person.
It had written none of the code, and read only the README and the users' pages until the trial's first five steps were done.

The build was `3df8e4c0`, and for the last step three builds of the ptrace relay from before it was merged. The rack had two compute nodes on four CPUs of a host with a load of 50 to 180, so no time below is a measurement. Jobs ran as an unprivileged user.

## The pipeline

One job with `-N 2 --ntasks-per-node=2` runs pandas under `srun` over four CSV files of 500,000 rows, and then a second step on both nodes. A second job, with `afterok`, sums the parts,
draws random samples from an array of 400 MB, and appends their mean to a ledger under `flock`. A shell script submits both. It was first run on plain Linux, for its results.

| Step | What happened |
|---|---|
| 1. Submit from a plain folder | The first job failed at its start, and the second was cancelled. Jobs cannot write there |
| 2. Name that folder in `[site_folders]` | Both jobs completed, with the native results. No script was changed |
| 3. `rsync` it to `/rack`, and submit there | The same. It also ran with its old path, once `[mounts]` named that |
| 4. Give the second job `--cache 100M` | It took 42 s in place of 4. `jobs` showed paging at 70 to 86%, and `wait` advised a cache that fits. At a time limit, the reason named paging |
| 5. Hold the ledger's lock in a job on the other node | `jobs` showed locks at 89%, and named the holder and the file's inode. In a site folder the same wait showed as 97% running |
| 6. Kill the second job's node | It went on from its checkpoint on the other node, and the ledger had one line |
| 7. Debug the paging job, and the waiting one | `py-spy` (`dump`, `--native --locals`, `record`), `eu-stack`, `strace -f -p` and `gdb` (breakpoint, step, call, Ctrl-C, detach) worked. Both `py-spy` and `strace -y` showed the `flock` |

No answer was wrong.

## What was wrong

| In the product | Outcome |
|---|---|
| `py-spy dump` of an `sk-agent` hung the whole job until its time limit. `ps -ef` and `pgrep -f` show the agent with its program's command line, so it is an easy mistake | Fixed: attaching to an agent gives `EPERM`. Tried again, and the job completed |
| While the paging job ran, its only advice was "raise -c", since the busy host had also cost it a fifth of its time | Fixed: that advice is left out if paging took longer |
| `scontrol show job` gave `EndTime=Unknown` for a running job with a limit | Fixed |
| `sbatch` accepted an `-o` file in a read-only folder with no warning, though it warns if there is no `-o` | In the manual |
| For a job on two nodes, `jobs` and `wait` gave the first node's CPUs and CPU time, 2.5 s of 4.8 s, and did not say so | In the manual |
| `sstat ID` names the whole job's line `ID.batch` | In the manual |
| A script that only ran `srun` had 1.36 s of its paging job's 2.71 s of CPU time. By the code, the script's line is the job's time less its steps'. The job's includes its agents, which drop pages and are children of no step | A known issue |
| After a checkpoint, a summary showed a cache of 482M for a peak memory of 451M | Not examined |

The manual was silent or misleading on these points, which it now covers:

- It promised a warning and a log for any folder outside the rack, and said nothing of `-o` there.
- The page for Slurm users never said what `--cache` is, that `sbatch` takes it, or that most jobs should leave it out.
- Without the package, it offered only `splitkernel sbatch`, which does not help a script that calls `sbatch`. Links to the binary work, as we guessed.
- Nothing said how to get two compute nodes on one host, and the page on moving in led only to a real installation.
- Nothing said what becomes of scripts' absolute paths once their data is in `/rack`. `[mounts]` was described only for homes.
- Nothing said which of two processes with one command line to debug, why job ids skip, or that a step's `MaxRSS` can exceed its job's.

A real NFS server, several machines and the package were not part of the trial.
