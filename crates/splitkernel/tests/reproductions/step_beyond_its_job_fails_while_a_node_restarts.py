#!/usr/bin/env python3
"""docs/slurm.md: "A step may use nodes outside its job's". One that names no node "waits if too few are up". R7, W2.

A job on one node runs `srun -N2` while the rack's other compute node is drained, as for a restart. The step fails at
once, and the job with it, although that node is back some seconds later.
Cause: srun/step/mod.rs, `choose_nodes` waits only for as many nodes as the job itself has.
Right: it waits, since the rack has enough nodes. With CONTROL=1 the node is back before the step."""

import os
import time

from rack import Rack, need, verdict, within

SCRIPT = "echo > ready; until [ -e go ]; do sleep 0.2; done; srun -N2 hostname"

with Rack(compute=2) as rack:
    job = rack.sk(
        "sbatch",
        *"--parsable --mem=64M -w compute-0 -o out --wrap".split(),
        SCRIPT,
        cwd=rack.files,
    ).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    rack.sk("drain", "compute-1")
    if os.environ.get("CONTROL"):
        rack.sk("drain", "--undo", "compute-1")
    (rack.files / "go").touch()
    time.sleep(4)
    rack.sk("drain", "--undo", "compute-1")
    code = rack.attempt("wait", job)[0]
    verdict(
        code == 0,
        f"`wait` exits with {code}, and the job wrote {(rack.files / 'out').read_text()!r}",
    )
