#!/usr/bin/env python3
"""docs/slurm.md: a step may use nodes outside its job's.

A job on one node starts a server on another by `srun ... &`, and then its client there. The job and the server have reserved
most of the rack's memory, though they use next to none. The client never starts, and nothing ends the wait.
Cause: each such step is a child job with the job's whole `--mem`. leader/stuck.rs sees no deadlock, since the server runs.
Right: the client runs, or fails. With CONTROL=1 the job reserves less."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """srun --overlap -w compute-1 sh -c 'touch began; exec sleep 1000' &
until [ -e began ]; do sleep 0.1; done; srun --overlap -w compute-1 true"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    memory = (rack.status()["reservable_bytes"] >> 20) // (
        4 if os.environ.get("CONTROL") else 2
    ) - 10
    options = ["--parsable", "-w", "compute-0", f"--mem={memory}M"]
    job = rack.sk("sbatch", *options, "--wrap", SCRIPT, cwd=rack.files).strip()
    need(within(60, (rack.files / "began").exists), "the server did not start")
    has_ended = rack.attempt("wait", job, timeout=15)[0] is not None
    waits = rack.sk("squeue", "-h", "-O", "Name,Explanation:80").splitlines()
    verdict(has_ended, f"the queue has {[' '.join(line.split()) for line in waits]}")
