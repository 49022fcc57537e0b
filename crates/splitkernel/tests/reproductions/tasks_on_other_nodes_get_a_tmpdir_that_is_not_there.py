#!/usr/bin/env python3
"""N48: Slurm's scripts run unchanged. Slurm makes a task's `TMPDIR` on each node, or else falls back on /tmp.

A script makes a scratch folder in /dev/shm or /var/tmp, and exports it as `TMPDIR`. Tasks on its other nodes now get
that name, but not the folder, so `mktemp` and `sort` fail. Before `TMPDIR` was passed on, /var/tmp worked.
Cause: slurm/srun/step/mod.rs makes the folder only below /tmp, though these two are each node's own as well.
Right: both tasks can make a temporary file. CONTROL=1 puts the folder in /tmp."""

import os

from rack import Rack, verdict

with Rack(compute=2) as rack:
    failures = []
    for folder in ["/tmp"] if os.environ.get("CONTROL") else ["/dev/shm", "/var/tmp"]:
        script = f"export TMPDIR={folder}/$SLURM_JOB_ID; mkdir -p $TMPDIR; srun mktemp"
        if rack.attempt("sbatch", "--wait", "--mem=100M", "-D", "/rack", "-o", "out", "-N2", "--wrap", script)[0] != 0:
            failures.append((rack.files / "out").read_text())
    verdict(not failures, f"failed jobs: {failures}")
