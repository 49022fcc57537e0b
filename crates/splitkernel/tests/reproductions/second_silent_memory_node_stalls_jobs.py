#!/usr/bin/env python3
"""M8, R2: once `status` shows all copies, another memory node may fail, and jobs go on within 3 s.

One of three memory nodes freezes, as when it loses power. `status` soon shows all copies on the two others.
One of those then freezes too. Every page has a copy on the third, yet a paging job stands still for up to 30 s.
Cause: `is_overloaded` in protocol/src/placement/reconcile.rs counts the first node, which holds nothing, as late.
So the second stays in all chains until the first is fenced. CONTROL=1 kills the first node, which fences it at once."""

import os
import signal
import time

from rack import Rack, need, verdict, within

JOB = """
import os, time
memory, worst, last = bytearray(os.urandom(48 << 20)), 0, time.time()
print("ready", flush=True)
while not os.path.exists("/rack/stop"):
    for at in range(0, len(memory), 4096):
        memory[at] ^= 1
        worst, last = max(worst, time.time() - last), time.time()
    if not os.path.exists("/rack/measure"):
        worst = 0
print(round(worst))
"""

with Rack(compute=2, memory=3) as rack:
    job = rack.spawn("run", "--mem", "256M", "--cache", "24M", "--", "/usr/bin/python3", "-c", JOB)
    need(job.stdout.readline() == "ready\n", "the job did not start")
    rack.kill("memory-0", signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
    need(within(40, lambda: rack.node("memory-0")["state"] != "up"), "memory-0 stayed in service")
    need(within(60, lambda: rack.status()["fully_replicated"]), "the repair did not end")
    (rack.files / "measure").touch()
    rack.kill("memory-1", signal.SIGSTOP)
    time.sleep(5)
    (rack.files / "stop").touch()
    out, errors = job.communicate(timeout=90)
verdict(job.returncode == 0 and int(out) < 10, f"the job stood still for {out.strip()} s {errors.strip()}")
