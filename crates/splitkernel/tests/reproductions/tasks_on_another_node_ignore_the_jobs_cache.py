#!/usr/bin/env python3
"""R9: a compute node holds no more of a job than its cache.

A job on two nodes has `--cache=32M`, and each of its tasks fills 200M. The second node holds all of its task's memory.
Cause: srun/step/mod.rs, `child_job` passes on the job's `--mem`, but not its `--cache`.
Right: each node keeps to the job's cache. With CONTROL=1 both tasks run on the first node."""

import json
import os

from rack import Rack, verdict

SHAPE = ["-N1", "--mem=600M"] if os.environ.get("CONTROL") else ["-N2", "--mem=300M"]
TASK = "import os, time; data = os.urandom(200 << 20); time.sleep(2)"

with Rack(compute=2) as rack:
    rack.sk(
        "sbatch",
        "--wait",
        "-n2",
        *SHAPE,
        "--cache=32M",
        "--wrap",
        f"srun python3 -c '{TASK}'",
        cwd=rack.files,
    )
    peaks = {
        job["node"]: job["report"]["peak_cache_bytes"] >> 20
        for job in json.loads(rack.sk("jobs", "--json"))
    }
    verdict(
        max(peaks.values()) <= 40,
        f"with --cache=32M, the nodes held at most these MiB: {peaks}",
    )
