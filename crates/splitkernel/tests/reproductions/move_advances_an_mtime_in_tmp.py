#!/usr/bin/env python3
"""G4, N29: a moved job gives the output that it would have given.

A job writes a file in /tmp, renames it while it is open, and later writes its target.
A move gives the source the time of the move, so `make` calls the target out of date.
Cause: the rename has saved the times, and `settle` in file-client/src/client/hand_over.rs
then commits the dirty pages, which stamps the file anew. Nothing puts the mtime back.
Right: the mtime stays. CONTROL=1 leaves the move out."""

from rack import Rack, verdict

JOB = r"""
import os, subprocess, time
rule = "--eval=target: source; @cp source target"
make = lambda *options: subprocess.call(["make", rule, *options, "target"])
os.chdir("/tmp")
source = os.open("source.part", os.O_WRONLY | os.O_CREAT)
time.sleep(0.1)
os.write(source, b"first\n")
os.rename("source.part", "source")
time.sleep(1)
with open("target", "w") as target:
    target.write("first\n")
before = os.fstat(source).st_mtime_ns
print("ready", flush=True)
while not os.path.exists("/rack/go"):
    time.sleep(0.05)
print((os.fstat(source).st_mtime_ns - before) / 1e9, make("-q"))
"""

with Rack(compute=2) as rack:
    output = rack.output_across_a_move("--mem=96M", "--", "/usr/bin/python3", "-c", JOB)
    change, status = output.split()[-2:]
    figure = f"the source's mtime changed by {change} s, and `make -q` gave {status}"
    verdict(float(change) == 0, figure)
