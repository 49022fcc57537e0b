#!/usr/bin/env python3
"""P3, C1: when a compute node dies, no other process changes behaviour.

A job writes to files in /rack that it keeps open, and looks at each one's time twice, as tar does. Nobody else uses them.
Another compute node, which reads an unrelated file, is killed,
and the time of a file that is not written again leaps by half a second.
Right: no time changes. CONTROL=1 leaves the kill out."""

import os
import time

from rack import Rack, need, verdict, within

JOB = r"""
import os, time
files, times = [os.open(f"/rack/logs/{i}", os.O_WRONLY) for i in range(100)], []
print("ready", flush=True)
for file in files:
    os.write(file, b"done\n")
    times.append(os.fstat(file).st_mtime_ns)
    time.sleep(0.1)
time.sleep(1)
leaps = [os.fstat(file).st_mtime_ns - then for file, then in zip(files, times)]
print([leap / 1e9 for leap in leaps if leap])
"""

with Rack(compute=2) as rack:
    (rack.files / "logs").mkdir()
    for i in range(100):
        (rack.files / f"logs/{i}").touch()
    (rack.files / "other").write_text("unrelated")
    time.sleep(5)
    reading = "while :; do cat /rack/other >/dev/null; sleep 0.05; done"
    rack.sk("submit", "--mem=64M", "-w", "compute-1", "--", "sh", "-c", reading)
    options = ["--parsable", "--mem=96M", "-w", "compute-0"]
    job = rack.sk("submit", *options, "--", "/usr/bin/python3", "-c", JOB).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        rack.kill("compute-1")
    rack.sk("wait", job)
    leaps = rack.sk("logs", job).splitlines()[-1]
    verdict(leaps == "[]", f"times that changed with no write, in seconds: {leaps}")
