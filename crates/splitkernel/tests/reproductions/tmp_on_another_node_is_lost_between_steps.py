#!/usr/bin/env python3
"""docs/slurm.md: a job has "a private `/tmp` that ends with the job". F21.

A job on two nodes stages a file to each node's `/tmp` in one step, and reads it in the next, as is usual under Slurm.
On the second node the file is gone, although it was synced. So is what the step left in `/dev/shm`.
Cause: srun/step/mod.rs, `child_job` makes each step on another node a job of its own, with a new `/tmp`.
Right: the job has one `/tmp` on each of its nodes. With CONTROL=1 both tasks run on the first node."""

import os

from rack import Rack, verdict

SCRIPT = "srun sh -c 'echo staged > /tmp/$SLURM_PROCID; sync /tmp/$SLURM_PROCID' && srun sh -c 'cat /tmp/$SLURM_PROCID'"

with Rack(compute=2) as rack:
    words = [
        "sbatch",
        "--wait",
        "-n2",
        "-N1" if os.environ.get("CONTROL") else "-N2",
        "--mem=64M",
        "-o",
        "out",
    ]
    rack.attempt(*words, "--wrap", SCRIPT, cwd=rack.files)
    lines = (rack.files / "out").read_text().splitlines()
    verdict(lines == ["staged"] * 2, f"the second step printed {lines}")
