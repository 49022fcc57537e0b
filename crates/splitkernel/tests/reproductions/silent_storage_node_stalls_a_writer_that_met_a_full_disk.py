#!/usr/bin/env python3
"""Promise: no job stalls for over 3 s because of one sick machine (R2).

A file takes most of a small rack. One storage node, not the leader, goes silent. A job deletes a small file, then the large one,
and writes that again. This takes 35 s in place of 2, though the two other nodes have room again after 5.
The leader sends no more deletions to anybody while it waits 5 s for the silent node (storage/storage/src/leader/trash.rs), so
the healthy disks refuse a chunk. `offer` (storage/storage-client/src/client/spread.rs) then turns to the silent node, and waits
out WRITE_TIMEOUT before it asks the healthy ones again.
Right: the file is written within seconds. CONTROL=1 gives the disks ten times the room, and silences the node all the same.
"""

import os
import signal
import subprocess as sp
import time

from rack import Rack, need, verdict

JOB = """
import os, time
block = os.urandom(1 << 20)
def write(name, mebibytes):
    with open(name, "wb", 0) as file:
        for _ in range(mebibytes):
            file.write(block)
        os.fsync(file.fileno())
os.chdir("/rack")
write("small", 1)
write("large", 140)
print(flush=True)
input()
os.unlink("small")
os.fsync(os.open(".", os.O_RDONLY))
time.sleep(1.3)
os.unlink("large")
began = time.monotonic()
write("large", 140)
print(time.monotonic() - began)
os.unlink("large")
"""

times = []
with Rack(compute=1, memory=2, extra=["--node-disk", "1600M" if os.environ.get("CONTROL") else "160M"]) as rack:
    while len(times) < 4 and max(times, default=0) < 15:
        need(rack.whole(), "the rack is not whole")
        time.sleep(2)
        victim = next(node["name"] for node in rack.status()["nodes"] if node["details"].get("names_leader") == 0)
        job = rack.spawn("run", "--", "python3", "-c", JOB, stdin=sp.PIPE)
        job.stdout.readline()
        time.sleep(3)
        pid = rack.kill(victim, signal.SIGSTOP)
        try:
            out, err = job.communicate("\n", timeout=120)
        finally:
            os.kill(pid, signal.SIGCONT)
        if job.returncode != 0:
            verdict(False, f"the job failed: {err.strip()[-200:]}")
        times.append(round(float(out), 1))
verdict(max(times) < 15, f"writing the file again took {times} s")
