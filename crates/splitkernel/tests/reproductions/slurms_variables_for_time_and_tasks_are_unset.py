#!/usr/bin/env python3
"""docs/slurm.md: a job has `SLURM_JOB_ID`, `SLURM_PROCID` "and their kin", as in Slurm 24.05.

A script works until a minute before `$SLURM_JOB_END_TIME`. That is unset, so it does none of its work and is COMPLETED.
`SLURM_JOB_START_TIME`, `SLURM_JOB_QOS`, `SLURM_GTIDS` and `SLURM_TASK_PID` are unset too, and the manual does not say so.
Cause: compute/src/program.rs, `describe_job` and slurm/srun/step/mod.rs, `run` leave them out.
Right: all three items are done. CONTROL=1 has the script compute its own end."""

import os

from rack import Rack, verdict

SCRIPT = """for item in 1 2 3; do
    [ $((SLURM_JOB_END_TIME - $(date +%s))) -gt 60 ] || break
    echo $item
done"""

with Rack(compute=1) as rack:
    start = "SLURM_JOB_END_TIME=$(($(date +%s) + 3600))\n" if os.environ.get("CONTROL") else ""
    rack.sk("sbatch", "--wait", "--mem=100M", "-t", 60, "-D", "/rack", "-o", "out", "--wrap", start + SCRIPT)
    done = (rack.files / "out").read_text().split()
    verdict(done == ["1", "2", "3"], f"the job is COMPLETED with {len(done)} of 3 items done")
