#!/usr/bin/env python3
"""G2, G3: a job whose suspension is called off runs on unharmed.

A job listens on a Unix socket in /tmp, as Python's multiprocessing does, and keeps connecting to it.
`resume` comes while `suspend` is still at work. The job's next `connect` then gives ENOENT.
Cause: `reduce_for_trial` (manifest/src/trial.rs) clears the address but keeps the name. So the trial plans a stand-in
(`prepare_binding` in tracer/rebuild/sockets.rs) that no `bind` spends, and that hides the name for 60 s.
Right: the job completes. CONTROL=1 lets each `suspend` finish first."""

import os
import time

from rack import Rack, need, verdict, within

PROGRAM = """
import os, socket, time
server = socket.socket(socket.AF_UNIX)
server.bind("/tmp/socket"), server.listen(), print("ready", flush=True)
while not os.path.exists("/rack/go"):
    time.sleep(0.2)
    with socket.socket(socket.AF_UNIX) as client:
        client.connect("/tmp/socket"), server.accept()[0].close()
"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    job = rack.sk(
        "submit", "--parsable", "--mem=128M", "--", "python3", "-c", PROGRAM
    ).strip()
    need(
        within(30, lambda: "ready" in rack.attempt("logs", job)[1]),
        "the job did not start",
    )
    for delay in [0.01, 0.02, 0.04, 0.08, 0.16] * 3:
        suspend = rack.spawn("suspend", job)
        suspend.wait() if os.environ.get("CONTROL") else time.sleep(delay)
        rack.attempt("resume", job)
        suspend.wait()
        rack.attempt("resume", job)
        time.sleep(0.7)
        if "Error" in rack.sk("logs", job):
            break
    (rack.files / "go").touch()
    status = rack.attempt("wait", job)[0]
    verdict(status == 0, f"status {status}: {rack.sk('logs', job).splitlines()[-1]}")
