#!/usr/bin/env python3
"""Promise: a full rack or a quota gives an error, and never wrong bytes (F20, B3). "Other readers get what was saved" (docs/files.md).

A job opens a file with O_RDWR, and a write fails with EDQUOT. It writes once more, as any program does after a short count, and
that fails too. The job ends. Later jobs on its node read the refused bytes, for as long as they stay cached, and other nodes do not.
Right: both nodes read the same. CONTROL=1 leaves the second write out. FULL=1 fills the rack in place of a quota.
"""

import os
import time

from rack import Rack, need, verdict

WRITER = """
import os, sys
file = os.open('/rack/table', os.O_RDWR)
for _ in range(int(sys.argv[1])):
    try:
        print('wrote', os.pwrite(file, b'n' * 80000, 0))
    except OSError as error:
        print(error.strerror)
"""
READER = "data = open('/rack/table', 'rb').read(); print(data.count(b'n'), 'refused bytes of', len(data), end='')"
FILLER = "i=0; for size in 4M 256K 32K; do while head -c $size /dev/urandom > /rack/fill-$i; do i=$((i+1)); done; done"
FULL, USER = os.environ.get("FULL"), {"user": 2001, "group": 2001, "extra_groups": []}

with Rack(extra=["--node-disk", "32M"] if FULL else []) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    (rack.files / "table").write_bytes(b"o" * 65536), os.chown(rack.files / "table", 2001, 2001)
    if FULL:
        rack.attempt("run", "-w", "compute-1", "--", "sh", "-c", FILLER)
    else:
        rack.sk("quota", "set", "--user", 2001, "--bytes", 70000), time.sleep(1)
    writes = 1 if os.environ.get("CONTROL") else 2
    said = rack.sk("run", "-w", "compute-0", "--", "/usr/bin/python3", "-c", WRITER, writes, **USER)
    need("wrote" not in said, f"a write was not refused: {said}")
    time.sleep(3)
    here, there = (rack.sk("run", "-w", node, "--", "/usr/bin/python3", "-c", READER) for node in rack.role("compute"))
verdict(here == there, f"after {said.splitlines()}, a new job reads {here} on the writer's node, and {there} on another")
