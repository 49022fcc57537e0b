#!/usr/bin/env python3
"""W1, and checkpoints.md: a program needs no change for a checkpoint, which leaves its job unharmed.

A user's small script sets `ulimit -u 100`, and later starts 60 subshells one by one, which each run a command. If a checkpoint in between
makes the shell paged, each subshell needs an agent. The first that cannot have one kills the whole job, and no `fork` fails.
It takes a monitor without CAP_SYS_RESOURCE. Right: the job completes. CONTROL=1 leaves the checkpoint out.
ORDER names another command to give in its place."""

import ctypes
import os

from rack import Rack, need, verdict, within

SCRIPT = """
ulimit -u 100
echo ready
until [ -e /rack/go ]; do sleep 0.1; done
for i in $(seq 60); do
    { /bin/true; : > /tmp/$i; kill -STOP $BASHPID; } &
    until [ -e /tmp/$i ]; do :; done
done
"""

PR_CAPBSET_DROP, CAP_SYS_RESOURCE = 24, 24
need(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_RESOURCE, 0, 0, 0) == 0, "the capability could not be dropped")

with Rack(compute=2) as rack:
    user = ["setpriv", "--reuid=61847", "--regid=61847", "--clear-groups"]
    job = rack.sk("submit", "--parsable", "--requeue", "--", *user, "bash", "-c", SCRIPT).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk(*os.environ.get("ORDER", "checkpoint").split(), job)
    (rack.files / "go").touch()
    status, fate, _ = rack.attempt("wait", job)
    verdict(status == 0, fate.partition("\n")[0])
