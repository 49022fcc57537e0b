# Options of Slurm's were accepted and meant something else

`srun --mem=1500000` gave a job 1.4M, where Slurm gives it 1.4T. We guessed that so large a number meant bytes. To find the others of its kind,
we went through the manuals of `sbatch`, `srun`, `scancel` and `sinfo` (release 27.05), and read Slurm's source where they were unclear. No real Slurm was run.

| Given | We took it for | Now |
|---|---|---|
| A bare `--mem` of 2^20 or more | Bytes | Megabytes. `run`, and `submit` with a command, keep the guess, since scripts pass them byte counts |
| `srun --wait`, `--threads` | Abbreviations of `--wait-all-nodes` and `--threads-per-core` | Every option in the manuals is in a table, so none abbreviates another |
| `SLURM_NTASKS`, `SRUN_OUTPUT` and some 35 more variables of `srun` | Nothing, so the wrong number of tasks ran | Options |
| `SCANCEL_STATE=PENDING` and its kin | Nothing, so running jobs were cancelled | Filters |
| `scancel -M other 7` | Our own job 7 | Refused |
| `-o none`, `srun -o all`, `srun -i 0` | The names of files | As in Slurm. One task of several is refused |
| `%b`, `%r`, `%S` and backslashes in a file's name | Plain letters, so an array's tasks shared one file | Filled in |
| `srun a : b` | Arguments of `a` | Refused |
| `-N 2 --cores-per-socket=4`, `-m arbitrary` | Hints, though they set the number of tasks | Refused |
| `-N 2 -n 8 --ntasks-per-node=2` | Four tasks a node | Refused |
| `-w a,a` | Two nodes | One |
| `--deadline=now` | No request | Refused |
| `--export=A=1,ALL` | `A` is 1 | The later item wins |
| `#SBATCH -o out#note` | The file `out#note`, as a shell would | `out` |
| A script with `#PBS` lines only, or a byte order mark | One with no options | Refused |
| `SBATCH_WAIT=false` | On | Off |
| `sinfo -t alloc`, `-t drain`, `-t idle+drain`, `-o %all` | Too few nodes, or `%a` and two letters | As in Slurm, or refused |

The manual says that with `--export=ALL,A=1` the caller's `A` wins. The source merges the items in their order, and scripts that resubmit themselves with
a new count rely on that, so we follow the source.

Three differences stay, and docs/slurm.md lists them. Time limits are not rounded up. `SLURM_NTASKS` and its kin are always set: their values are true,
and scripts that were written here read them. `sbatch --export=NONE` does not empty the environment of the script's steps.

The tests are in `splitkernel/tests/rack/slurm/values.rs`.
