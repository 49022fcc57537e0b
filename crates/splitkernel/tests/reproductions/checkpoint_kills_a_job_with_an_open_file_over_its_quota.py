#!/usr/bin/env python3
"""Promise: a checkpoint, move or suspension that fails leaves the job unharmed (docs/promise-list.md, G3, G5 and G13).

A job writes 90K to a file in /tmp, beyond its quota, and soon closes and removes it. Left alone it completes. If one of those commands
comes while the file is open, the job is FAILED, although it removes the file as soon as it runs again.
FileClient::send (file-client/src/client/hand_over.rs) calls `fsync` on an open file, and the kernel holds the inode's lock for that.
The call goes on waiting through the reprieve, so the job's `unlink` waits until the writes have been refused for good.
Right: all three jobs complete. CONTROL=1 closes the file before the command.
"""

import os
import time

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}
JOB = r"""
import os, sys, time
spill = open("/tmp/spill", "wb", 0)
spill.write(os.urandom(90000))
if sys.argv[2] == "1":
    spill.close()
os.mknod(f"/rack/ready-{sys.argv[1]}")
while not os.path.exists(f"/rack/go-{sys.argv[1]}"):
    time.sleep(0.05)
spill.close()
os.unlink("/tmp/spill")
os.mknod(f"/rack/done-{sys.argv[1]}")
"""

with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.sk("quota", "set", "--user", 2001, "--bytes", "10K")
    states = {}
    for command in ("checkpoint", "move", "suspend"):
        program = ("/usr/bin/python3", "-c", JOB, command, os.environ.get("CONTROL", "0"))
        job = rack.sk("submit", "--parsable", "--requeue", "--mem=64M", "--", *program, **USER).strip()
        need(within(30, (rack.files / f"ready-{command}").exists), "the job did not start")
        rack.attempt(command, job, timeout=30)
        rack.attempt("resume", job)
        (rack.files / f"go-{command}").touch()
        rack.attempt("wait", job, timeout=30)
        states[command] = rack.sk("sacct", "-nXP", "-j", job, "-o", "State").strip()
        time.sleep(4)
verdict(set(states.values()) == {"COMPLETED"}, f"the jobs ended as {states}")
