#!/usr/bin/env python3
"""W1, and checkpoints.md: a program needs no change for a checkpoint, which leaves its job unharmed.

A script of a few MB begins with `ulimit -s unlimited`, and later sets `ulimit -v` to 1 GB for a command. If a checkpoint in between
makes the shell paged, that grows its stack to 1 GiB. So it is over that limit, and its next `fork` kills the whole job.
It takes a monitor without CAP_SYS_RESOURCE. Right: the job completes. CONTROL=1 leaves the checkpoint out.
ORDER names another command to give in its place."""

import ctypes
import os

from rack import Rack, need, verdict, within

SCRIPT = """
ulimit -s unlimited
echo ready
until [ -e /rack/go ]; do sleep 0.1; done
ulimit -v 1000000
for i in $(seq 20); do echo $(seq 30000 | sort | tail -1); done
all=$(seq 200000)
"""

PR_CAPBSET_DROP, CAP_SYS_RESOURCE = 24, 24
need(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_RESOURCE, 0, 0, 0) == 0, "the capability could not be dropped")

with Rack(compute=2) as rack:
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=1G", "--", "bash", "-c", SCRIPT).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk(*os.environ.get("ORDER", "checkpoint").split(), job)
    (rack.files / "go").touch()
    status, fate, _ = rack.attempt("wait", job)
    verdict(status == 0, fate.partition("\n")[0])
