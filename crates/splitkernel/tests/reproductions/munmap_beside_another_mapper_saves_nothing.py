#!/usr/bin/env python3
"""docs/files.md: "On a login machine, `munmap` saves the stores of a file that has been closed". A worker there maps its own slice of a file, closes the file,
fills the slice and unmaps it, while another worker fills and `msync`s another slice. A job that is told afterwards opens the file, and reads the old bytes.
Cause: a write-back is answered, with nothing committed, as soon as any later one arrives, though that may be another process's, for which this `munmap` does not wait
(file-client/src/commit/mod.rs, `commit_if_last`). Right: the job reads the new bytes. In the control, the other worker uses another file."""
import ctypes
import os
import subprocess as sp
import sys
import time

from rack import Rack, need, verdict

CONTROL = bool(os.environ.get("CONTROL"))
SLICE = 1 << 18
NEIGHBOUR = f"""
import mmap, os, random, sys, time
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), {SLICE})
while True:
    mapped[:8] = os.urandom(8)
    mapped.flush()
    time.sleep(random.random() / 50)
"""
READ = f"""
import os, sys
for _ in sys.stdin:
    file = os.open("/rack/array", os.O_RDONLY)
    print(os.pread(file, 8, {2 * SLICE - 8}).decode(), flush=True)
    os.close(file)
"""
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with Rack(compute=1) as rack:
    for name in "array", "other":
        (rack.files / name).write_bytes(b"0" * 2 * SLICE)
    reader = rack.spawn("run", "--mem=64M", "--", "/usr/bin/python3", "-c", READ, stdin=sp.PIPE)
    rack.children.append(sp.Popen([sys.executable, "-c", NEIGHBOUR, rack.files / ("other" if CONTROL else "array")]))
    number, old, end = 0, [], time.monotonic() + 60
    while time.monotonic() < end and len(old) < 5 and number < 100:
        number += 1
        # Python's own mappings keep a descriptor open.
        file = os.open(rack.files / "array", os.O_RDWR)
        address = libc.mmap(None, SLICE, 3, 1, file, ctypes.c_long(SLICE))
        os.close(file)
        ctypes.memmove(address, b"%8d" % number * (SLICE // 8), SLICE)
        need(libc.munmap(ctypes.c_void_p(address), SLICE) == 0, "munmap failed")
        print(file=reader.stdin, flush=True)
        if (seen := int(reader.stdout.readline())) != number:
            old.append((number, seen))
    need(old or number > 20, f"only {number} rounds")
verdict(not old, f"a job read old bytes after {len(old)} of {number} munmaps; (stored, read): {old}")
