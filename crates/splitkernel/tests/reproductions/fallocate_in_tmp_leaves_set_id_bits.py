#!/usr/bin/env python3
"""Promise: "On one node, files behave as on any Linux file system" (docs/files.md), and /tmp behaves "like any folder" (docs/promise-list.md, F21).
An ordinary user's `fallocate` of a set-user-id file clears that bit on a local disk and in /rack. In /tmp, the bit stays.
The scratch mount takes on the clearing of those bits (FUSE_HANDLE_KILLPRIV_V2), but file-client/src/kernel/contents.rs, serve_fallocate, does not do it.
Right: mode 755 in both places. CONTROL=1 uses `ftruncate` instead."""
import os

from rack import Rack, verdict

JOB = r"""
import os, sys, time
for path in "/tmp/program", "/rack/program":
    f = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.fchmod(f, 0o4755)
    os.ftruncate(f, 5000) if sys.argv[1] == "1" else os.posix_fallocate(f, 0, 5000)
    os.close(f), time.sleep(1.5)
    print("%o" % (os.stat(path).st_mode & 0o7777))
"""

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "1234:1234")
    tmp, shared = rack.sk("run", "-D", "/", "--", "/usr/bin/python3", "-c", JOB, os.environ.get("CONTROL", "0"), user=1234, group=1234, extra_groups=[]).split()
verdict(tmp == shared == "755", f"the mode is {tmp} in /tmp and {shared} in /rack")
