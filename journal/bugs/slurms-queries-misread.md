# `sacct` and `squeue` took some options and fields for others

**Found by.** Running Cromwell, and then reading the two commands against Slurm's manuals. No real Slurm was at hand.

| Was | Is now, as in the manual |
|---|---|
| `squeue -j` and `scontrol show job` knew a job for days after its end. Cromwell learns of a killed job only from their failure, and waited for ever | Both fail after `min_job_age_seconds`, which is 300 |
| `sacct -s CD -E T` listed jobs that completed after `T`, so two months' bills both had them. `-s R` and `-s PD` went by the present state | A job must have been in the state during the period |
| A job on several nodes had a line for each step on another node too, which billed those CPUs twice | Such lines are shown only by their own ids |
| `ReqMem` and `AllocTRES` had one node's memory. `AllocNodes` and `AllocTRES` were filled in for jobs that never started | The whole job's; 0 and empty |
| `-N` and `-w` looked at a job's first node | At all |
| `squeue -O JobID` gave `40_3`, and `ReqNodes` and `AllocNodes` gave counts, as they do in `sacct` | The task's own id, and lists of nodes |
| `%R` gave a failed job's nodes | Its reason |
| `squeue -S` sorted times and sizes as text, and ignored all but the first letter of a key | By value; such a key is refused |
| `SLURM_TIME_FORMAT` and most `SQUEUE_` variables were ignored | They count. `relative` is refused |
| `Eligible` gave the time of submission, and `DerivedExitCode` the script's code | Refused, since neither is recorded |

**Left as it is.** With `-s` for a state in which jobs end, Slurm's period is one instant unless `-E` is given, so it lists nothing. Ours runs to now.
`squeue -s` stays refused: the managers do not hear of steps on a job's first node, and a list without them would be a wrong answer.

**Added.** `sacct -D` and `-T`; `scontrol show job` without an id, `-o`, `-d`, `show node`, `show config`, and `show hostnames` with any names.

**Tests.** `splitkernel/tests/rack/slurm/accounts.rs`.
