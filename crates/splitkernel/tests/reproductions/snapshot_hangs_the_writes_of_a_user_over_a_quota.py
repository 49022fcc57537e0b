#!/usr/bin/env python3
"""Promises: a quota gives `EDQUOT` (B3), and "overwriting and deleting always work" (docs/snapshots.md).

A user updates short records of a table in place, and a snapshot is taken. The operator then gives the user a quota that is used up.
The leader must join the table's extents before that user's next write, although the snapshot keeps the old ones.
Right: an overwrite succeeds, and a new file gives EDQUOT. CONTROL=1 leaves the snapshot out.
"""

import os
import time

from rack import Rack, verdict

UPDATE = """
import os
table = os.open('/rack/table', os.O_RDWR | os.O_CREAT, 0o644)
os.write(table, os.urandom(400_000)), os.fsync(table)
for at in range(0, 400_000, 32):
    os.pwrite(table, os.urandom(8), at)
os.fsync(table)
"""
WRITES = {
    "an overwrite": "dd if=/dev/urandom of=/rack/table bs=8 seek=2 count=1 conv=notrunc,fsync status=none",
    "a new file": "dd if=/dev/urandom of=/rack/new bs=1M count=1 conv=fsync status=none",
}
USER = dict(user=2001, group=2001, extra_groups=[])
with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.sk("run", "--", "/usr/bin/python3", "-c", UPDATE, **USER)
    if not os.environ.get("CONTROL"):
        rack.sk("snapshot", "create", "hourly")
    rack.sk("quota", "set", "--user", 2001, "--bytes", "1M")
    print(rack.sk("quota"))
    said = {}
    for node, (what, line) in enumerate(WRITES.items()):
        began = time.monotonic()
        status, _, errors = rack.attempt("run", "-w", f"compute-{node}", "--", "sh", "-c", line, timeout=30, **USER)
        said[what] = status, errors.strip()[-100:], f"{time.monotonic() - began:.1f} s"
    print(rack.sk("quota"), rack.sk("jobs"), rack.status()["problems"])
verdict(said["an overwrite"][0] == 0 and "quota" in said["a new file"][1], said)
