#!/usr/bin/env python3
"""docs/slurm.md: a step uses another node in place of a failed one, and a job's steps share one `/tmp` on each node.

A job's second node dies before its first step. Two steps each add a line to a file in `/tmp`. The job completes, but on the
node that stands in for the dead one, the second step has not found the first's line.
Cause: the job has no sandbox on a node that it does not hold, so each step there is a child job with a `/tmp` of its own.
Right: both tasks count two lines, or the job ends as NODE_FAIL. CONTROL=1 kills no node."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """touch began; until [ -e go ]; do sleep 0.1; done
srun sh -c 'echo >> /tmp/lines'; srun sh -c 'echo >> /tmp/lines; wc -l < /tmp/lines'"""

with Rack(compute=3) as rack:
    options = [
        "--parsable",
        "-N2",
        "-w",
        "compute-0,compute-1",
        "--mem=64M",
        "--no-requeue",
        "-o",
        "out",
    ]
    job = rack.sk("sbatch", *options, "--wrap", SCRIPT, cwd=rack.files).strip()
    need(within(60, (rack.files / "began").exists), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.kill("compute-1")
    (rack.files / "go").touch()
    status = rack.attempt("wait", job)[0]
    need(status is not None, "the job did not end")
    counts = sorted((rack.files / "out").read_text().split())
    verdict(status != 0 or counts == ["2", "2"], f"the tasks counted {counts}")
