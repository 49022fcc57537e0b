#!/usr/bin/env python3
"""K5: a job that outgrows `--mem` is killed, and no other is.

A script with 128M runs a step on a node outside its job, with a `--mem` of its own, and tries again with more if
that fails. When the first step outgrows its 200M, the whole job is killed as OUT_OF_MEMORY.
Cause: `has_jobs_memory` in commands/run.rs is true for any step that has at least its job's memory.
Right: only a step that runs on its job's reservation ends the job. CONTROL=1 gives the script 256M."""

import os

from rack import Rack, verdict

STEP = "srun -w compute-1 --mem $size python3 -c 'import os, time; data = os.urandom(400 << 20); time.sleep(5)'"
with Rack(compute=2) as rack:
    options = ["-w", "compute-0", "--mem", "256M" if os.environ.get("CONTROL") else "128M"]
    script = f"PATH=/usr/bin:/run/splitkernel-bin; for size in 200M 800M; do {STEP} && echo done with $size && break; done"
    job = rack.sk("submit", "--parsable", *options, "--wrap", script).strip()
    rack.attempt("wait", job)
    last = rack.sk("logs", job).splitlines()[-1]
verdict(last == "done with 800M", last)
