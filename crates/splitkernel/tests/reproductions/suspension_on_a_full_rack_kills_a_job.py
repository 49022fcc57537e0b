#!/usr/bin/env python3
"""Promise: a job that cannot be saved "runs on unharmed" (docs/suspending.md).

The rack's disks fill up. A job that keeps small files in /tmp for two seconds each never has to send them. It is moved, suspended and resumed.
Right: the job completes. CONTROL=1 leaves those out.
"""

import os
import time

from rack import Rack, need, verdict, within

WORK = """
import os, time
print('ready', flush=True)
while not os.path.exists('/rack/go'):
    with open('/tmp/a', 'wb') as file:
        file.write(b'x' * 99000)
    time.sleep(2)
    assert open('/tmp/a', 'rb').read() == b'x' * 99000
    os.unlink('/tmp/a')
"""
with Rack(compute=2, extra=["--node-disk", "64M"]) as rack:
    job = rack.sk("submit", "--parsable", "--mem=64M", "--", "python3", "-c", WORK).strip()
    need(within(20, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    for size in 1 << 20, 50000:
        try:
            with open(rack.files / f"fill-{size}", "wb", 0) as file:
                while True:
                    file.write(os.urandom(size))
        except OSError:
            pass
    if not os.environ.get("CONTROL"):
        for order in "move", "move", "suspend":
            print(order, rack.attempt(order, job, timeout=30))
    time.sleep(14)
    for path in rack.files.glob("fill-*"):
        path.unlink()
    rack.attempt("resume", job)
    (rack.files / "go").touch()
    code, out, errors = rack.attempt("wait", job, timeout=20)
    log = rack.attempt("logs", job)
verdict(code == 0, f"{out[:200]} {errors[:200]} {log}")
