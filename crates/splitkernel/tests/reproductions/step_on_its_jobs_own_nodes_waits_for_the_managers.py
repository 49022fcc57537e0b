#!/usr/bin/env python3
"""J4: without a leader or a quorum, running jobs notice nothing.

A job that holds two nodes runs a plain `srun` from its script while two managers are down. The step does not start on
the second node, so the job reaches its time limit. The known issues list this only for an `srun` that a task starts there.
Cause: srun/step/mod.rs, `choose_nodes` and `child_job` need the managers even for nodes that the job holds.
Right: the job completes. With CONTROL=1 both tasks are on one node."""

import os
import signal
import time

from rack import Rack, need, verdict, within

SCRIPT = "echo > ready; until [ -e go ]; do sleep 0.2; done; srun true"

with Rack(compute=2) as rack:
    words = [
        "sbatch",
        "--parsable",
        "-n2",
        "-N1" if os.environ.get("CONTROL") else "-N2",
        "--mem=64M",
        "-t0:20",
    ]
    job = rack.sk(*words, "--wrap", SCRIPT, cwd=rack.files).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    for pid in [rack.pid("manager-0"), rack.pid("manager-1")]:
        os.kill(pid, signal.SIGKILL)
    (rack.files / "go").touch()
    time.sleep(35)
    rack.start("manager-0"), rack.start("manager-1")
    rack.attempt("wait", job)
    state = rack.sk("sacct", "-nPX", "-o", "State", "-j", job).strip()
    verdict(state == "COMPLETED", f"the job is {state}")
