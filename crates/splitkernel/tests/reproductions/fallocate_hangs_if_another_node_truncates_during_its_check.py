#!/usr/bin/env python3
"""W1: unchanged programs run as on one ordinary machine. No node fails here.

A job writes to a file, and asks `fallocate` for more than is free. Another machine truncates the file meanwhile. The call never returns.
Right: the call gives ENOSPC after 4 s. CONTROL=1 leaves the truncation out."""

import os
import time

from rack import Rack, need, verdict, within

JOB = """
import os
file = os.open("/rack/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"x" * 50000)
os.fsync(file)
space = os.statvfs(file)
print(flush=True)
try:
    os.posix_fallocate(file, 0, (space.f_blocks + space.f_bavail) // 2 * space.f_frsize)
except OSError as error:
    print(error.strerror, flush=True)
"""

with Rack(compute=1, extra=["--node-disk", "256M"]) as rack:
    (rack.files / "filler").write_bytes(os.urandom(20 << 20))
    time.sleep(2)
    job = rack.spawn("run", "--mem=100M", "--", "/usr/bin/python3", "-c", JOB)
    need(job.stdout.readline(), "the job did not start")
    time.sleep(0.3)
    if not os.environ.get("CONTROL"):
        os.truncate(rack.files / "file", 10)
    has_ended = within(20, lambda: job.poll() is not None)
    job.kill()
    verdict(has_ended, f"the job {'ended' if has_ended else 'hung for 20 s'}, and said {job.stdout.read()!r}")
