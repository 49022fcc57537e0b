#!/usr/bin/env python3
"""J9: `sbatch --wait` follows Slurm, and succeeds if all the jobs did. docs/slurm.md: `scontrol requeue` runs an ended task again.

An array's first task fails, is requeued, and succeeds. `sacct` and `wait` give success, but `sbatch --wait` exits with
the first attempt's code.
Cause: commands/submit.rs, `wait_for` keeps the highest code of all that it is told, earlier attempts' too.
Right: 0. With CONTROL=1 the first attempt succeeds too."""

import os

from rack import Rack, need, verdict

FIRST = f'[ -n "$SLURM_RESTART_COUNT" ] || exit {0 if os.environ.get("CONTROL") else 3}'
SECOND = "sleep 4; scontrol requeue ${SLURM_ARRAY_JOB_ID}_1"
SCRIPT = f"if [ $SLURM_ARRAY_TASK_ID = 1 ]; then {FIRST}; else {SECOND}; fi"

with Rack(compute=1) as rack:
    words = "sbatch --wait --parsable --mem=64M -a 1-2%1 --wrap".split()
    code, job, _ = rack.attempt(*words, SCRIPT, cwd=rack.files)
    ends = rack.sk("sacct", "-nPX", "-o", "State,Restarts", "-j", job.strip()).split()
    need(sorted(ends) == ["COMPLETED|0", "COMPLETED|1"], f"the tasks ended as {ends}")
    verdict(
        code == 0, f"both tasks are COMPLETED, and `sbatch --wait` exited with {code}"
    )
