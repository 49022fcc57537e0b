#!/usr/bin/env python3
"""Where a difference from Linux could give wrong data, the operation fails instead (W5).
A program saves a sparse table, and skips the pages that /proc/self/pagemap calls neither present nor
swapped, which on Linux hold zeros. On the rack every evicted page looks so, and is saved as zeros.
Cause: crates/compute/supervisor/src/sizes covers `statm`, `status` and `smaps`, and leaves `pagemap` to the kernel.
Right: an evicted page shows as swapped, or `pagemap` cannot be read. CONTROL=1 gives the job a cache that fits."""

import os

from rack import Rack, verdict

JOB = """
import array, ctypes, mmap, os
table = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)
for page in range(16384):
    table[page * 4096] = 1
address = ctypes.addressof(ctypes.c_char.from_buffer(table))
pagemap = os.open("/proc/self/pagemap", os.O_RDONLY)
entries = array.array("Q", os.pread(pagemap, 8 * 16384, address // 4096 * 8))
print(sum(table[page * 4096] for page, entry in enumerate(entries) if entry >> 62))
"""
cache = "256M" if os.environ.get("CONTROL") else "20M"
with Rack(compute=1) as rack:
    options = ["--mem", "256M", "--cache", cache]
    saved = int(rack.sk("run", *options, "--", "/usr/bin/python3", "-c", JOB))
verdict(saved == 16384, f"{saved} of 16384 written pages were saved")
