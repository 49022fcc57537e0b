#!/usr/bin/env python3
"""docs/checkpoints.md: "a job on one node gets a checkpoint every ten minutes", and "The program needs no change". docs/suspending.md lists no step as an obstacle.
A script that runs its program as `srun program`, the usual form under Slurm, is refused every checkpoint for as long as the step runs.
Cause: Tripwire::for_child (crates/common/sys/src/tripwire.rs) gives the rack's own `srun` sockets with O_ASYNC, F_SETOWN and F_SETSIG, which
Files::kind_of (crates/compute/supervisor/src/tracer/describe/files.rs) refuses. Right: the job gets a checkpoint, and goes on from it."""
import json
import os
import time

from rack import Rack, need, verdict, within

CONTROL = bool(os.environ.get("CONTROL"))


def submit(rack, script, *options):
    return rack.sk("sbatch", "--parsable", "-D", "/rack", *options, "--wrap", script).strip()


def info(rack, job):
    return json.loads(rack.sk("jobs", "--json", job))[0]


def text(rack, name):
    return (rack.files / name).read_text(errors="replace") if (rack.files / name).exists() else ""


def has_ended(rack, job, seconds=60):
    return within(seconds, lambda: info(rack, job)["state"] not in ("PENDING", "RUNNING", "COMPLETING"))


def crash(rack, node):
    rack.kill(node)
    time.sleep(0.3)
    rack.start(node)


with Rack(compute=1) as rack:
    program = "sh -c 'echo ready; until [ -e go ]; do sleep 0.2; done; echo done'"
    job = submit(rack, program if CONTROL else f"srun {program}", "--mem=256M", "-o", "out")
    need(within(30, lambda: "ready" in text(rack, "out")), "the job did not start")
    tries = [rack.attempt("checkpoint", job) for _ in range(3)]
    crash(rack, "compute-0")
    (rack.files / "go").touch()
    need(has_ended(rack, job), "the job did not end")
    end = info(rack, job)
    verdict(end["state"] == "COMPLETED" and end["resumed"],
            f"{sum(code != 0 for code, _, _ in tries)} of 3 checkpoints refused, resumed: {end['resumed']}. {tries[-1][2].strip()}")
