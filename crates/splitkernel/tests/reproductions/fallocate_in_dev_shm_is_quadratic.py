#!/usr/bin/env python3
"""W1: posix_fallocate in /dev/shm does not get slower with each file that has had one.

Cause: Allocations::taken_pages in shared-memory/src/room.rs walks all allocations at each call, under the tree's lock.
Right: a call costs about the same beside 12,000 files. CONTROL=1 sizes those by ftruncate."""

import os

from rack import Rack, verdict

PROGRAM = """
import os, sys, time
def make(name, allocates):
    file = os.open(f"/dev/shm/{name}", os.O_RDWR | os.O_CREAT)
    began = time.monotonic()
    os.posix_fallocate(file, 0, 100) if allocates else os.ftruncate(file, 100)
    took = time.monotonic() - began
    os.close(file)
    return took
print(min(make(f"a{n}", True) for n in range(200)))
for n in range(12000): make(n, not sys.argv[1])
print(min(make(f"b{n}", True) for n in range(200)))
"""

with Rack(compute=1) as rack:
    output = rack.sk("run", "--mem=256M", "--", "python3", "-c", PROGRAM, os.environ.get("CONTROL", ""))
    first, last = (float(it) * 1e6 for it in output.split())
    verdict(last < 10 * first, f"the quickest call took {first:.0f} us at first, and {last:.0f} us at last")
