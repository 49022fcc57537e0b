#!/usr/bin/env python3
"""Promise: programs run as on one machine (docs/promise-list.md, W1). There is no fault.

Jobs on two nodes map the start of one file, store to their own words, and each repeat one call, which the arguments name.
`zero zero` (the default) and `truncate zero` hang: a FALLOC_FL_ZERO_RANGE that extends the file waits for the other node's mapping
with the inode's lock held (file-client/src/kernel/contents.rs). `truncate append` stalls for over 3 s at a time.
Right: no call takes 2 s. CONTROL=1 runs both jobs on one node.
"""

import os
import sys

from rack import Rack, need, verdict, within

WORK = """
import ctypes, fcntl, mmap, os, sys, time
me, call = int(sys.argv[1]), sys.argv[2]
file = os.open('/rack/file', os.O_RDWR)
log = call == 'append' and os.open('/rack/file', os.O_WRONLY | os.O_APPEND | os.O_SYNC)
mapping, end, worst, n = mmap.mmap(file, 65536), time.time() + 3, 0, 0
while (began := time.time()) < end:
    n += 1
    mapping[me * 8192] = n % 256
    if call == 'zero':
        assert ctypes.CDLL(None).fallocate(file, 16, ctypes.c_long(os.fstat(file).st_size), ctypes.c_long(4096)) == 0
    elif call == 'truncate':
        os.ftruncate(file, (1 << 20) + n % 3 * 50000)
    elif call == 'lock':
        fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)
    else:
        os.write(log, b'x' * 100)
    worst = max(worst, time.time() - began)
    time.sleep(0.01)
print(worst)
"""
with Rack() as rack:
    (rack.files / "file").write_bytes(bytes(1 << 20))
    nodes = ["compute-0", "compute-0" if os.environ.get("CONTROL") else "compute-1"]
    jobs = [
        rack.spawn("run", "-w", nodes[me], "--mem=128M", "--", "python3", "-c", WORK, me, call)
        for me, call in enumerate(sys.argv[1:] or ["zero", "zero"])
    ]
    patience = int(os.environ.get("PATIENCE", 40))
    if not within(patience, lambda: all(job.poll() is not None for job in jobs)):
        rack.attempt("scancel", "-u", "root", timeout=5)
        ended = within(15, lambda: all(job.poll() is not None for job in jobs))
        listing = rack.attempt("run", "-w", "compute-0", "--mem=64M", "--", "ls", "-l", "/rack", timeout=5)
        print(rack.sk("squeue"))
        verdict(False, f"the jobs hung for {patience} s; scancel ended them: {ended}; another job's ls -l: {listing}")
    answers = [job.communicate() for job in jobs]
    need(all(job.returncode == 0 for job in jobs), answers)
worst = max(float(out) for out, _ in answers)
verdict(worst < 2, f"the slowest call took {worst:.2f} s")
