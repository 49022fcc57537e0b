#!/usr/bin/env python3
"""Promise: "A file may have 65,536 locks, and always 64" (docs/promise-list.md, F29).

A user has used up the room for names. Readers then take shared locks on an existing file, and the ninth gets ENOSPC.
`check_room` (storage/storage/src/names/room.rs) assures a file of only FEW_LOCKS, which is 8.
Right: all 64 get their locks. CONTROL=1 leaves the room free.
"""

import os

from rack import Rack, verdict

JOB = r"""
import contextlib, fcntl, os, sys
os.mknod("/rack/table")
with contextlib.suppress(OSError):
    for number in range(0 if sys.argv[1] == "1" else 10000):
        os.mknod(f"/rack/{number}")
        os.setxattr(f"/rack/{number}", "user.note", b"x" * 60000)
held = 0
with contextlib.suppress(OSError):
    while held < 64:
        fcntl.flock(os.open("/rack/table", os.O_RDONLY), fcntl.LOCK_SH)
        held += 1
print(held)
"""

with Rack(compute=1, extra=("--node-disk", "32M")) as rack:
    held = int(rack.sk("run", "--", "python3", "-c", JOB, os.environ.get("CONTROL", "0")))
verdict(held == 64, f"the file got {held} of 64 locks")
