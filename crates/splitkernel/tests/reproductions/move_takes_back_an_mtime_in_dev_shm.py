#!/usr/bin/env python3
"""G4, N29: a moved job gives the output that it would have given.

A job builds a target in /dev/shm, and then appends to its source, which it keeps open.
A move takes the source's mtime back to before that write, so `make` keeps the stale target.
Cause: the kernel keeps such a file's times until it is closed or synced, and
`JobFolder::flush` in shared-memory/src/lib.rs writes back only its pages.
Right: the mtime stays. CONTROL=1 leaves the move out."""

from rack import Rack, verdict

JOB = r"""
import os, subprocess, time
rule = "--eval=target: source; @cp source target"
make = lambda *options: subprocess.call(["make", rule, *options, "target"])
# A small process is first paged by the move, which happens to save its times.
ballast = os.urandom(48 << 20)
os.chdir("/dev/shm")
source = os.open("source", os.O_WRONLY | os.O_CREAT)
os.write(source, b"first\n")
make()
time.sleep(1)
os.write(source, b"second\n")
before = os.fstat(source).st_mtime_ns
print("ready", flush=True)
while not os.path.exists("/rack/go"):
    time.sleep(0.05)
print((os.fstat(source).st_mtime_ns - before) / 1e9, make("-q"))
"""

with Rack(compute=2) as rack:
    output = rack.output_across_a_move("--mem=160M", "--cache=24M", "--", "/usr/bin/python3", "-c", JOB)
    change, status = output.split()[-2:]
    figure = f"the source's mtime changed by {change} s, and `make -q` gave {status}"
    verdict(float(change) == 0, figure)
