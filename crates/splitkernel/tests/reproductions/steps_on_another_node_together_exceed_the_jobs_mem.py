#!/usr/bin/env python3
"""K5: a job that outgrows `--mem` is killed with the reason. Q6: no job goes beyond its user's limit.

A job has 150M on each of two nodes, and three steps hold 110M each on the second. It completes. On the first node the
same steps get it killed.
Cause: srun/step/mod.rs, `child_job` gives every step on another node a new reservation of the job's whole `--mem`.
Right: OUT_OF_MEMORY on either node, or the steps take turns. With CONTROL=1 they run on the first."""

import os

from rack import Rack, verdict

NODE = f"$(scontrol show hostnames | {'head' if os.environ.get('CONTROL') else 'tail'} -n 1)"
# Each task keeps its memory until all three have theirs, or for a minute, and then for 5 s more.
TASK = """import os, time
data = os.urandom(110 << 20); print(1, flush=True); end = time.monotonic() + 60
while open("out").read().split().count("1") < 3 and time.monotonic() < end: time.sleep(0.1)
time.sleep(5); print(-1)"""
SCRIPT = (
    f"for step in 1 2 3; do srun -N1 -n1 -w {NODE} python3 -c '{TASK}' & done; wait"
)

with Rack(compute=2) as rack:
    words = "sbatch --wait --parsable -N2 --ntasks-per-node=3 --mem=150M -o out --wrap".split()
    job = rack.attempt(*words, SCRIPT, cwd=rack.files)[1].strip()
    state, lines = (
        rack.sk("sacct", "-nPX", "-o", "State", "-j", job).strip(),
        (rack.files / "out").read_text().split(),
    )
    verdict(
        state != "COMPLETED" or lines[:3] != ["1"] * 3,
        f"the job is {state}, and its steps printed {lines[:6]}",
    )
