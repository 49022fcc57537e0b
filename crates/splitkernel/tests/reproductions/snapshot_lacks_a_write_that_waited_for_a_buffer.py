#!/usr/bin/env python3
"""B1: a snapshot shows a state that really existed.

Each worker of a job writes a block to its open file, and then makes an empty file to say so. They write
as fast as the node's link allows. A snapshot has such a marker without its block. No node fails.
Cause: `serve_write` (file-client/src/kernel/contents.rs) decides on arrival whether a write must be
committed for a snapshot. One that then waits for a buffer is missed by `commit_for_snapshot` too.
It returns unsaved, and the worker's next change is committed at once.
Right: each marker's block is there. CONTROL=1 writes too slowly to fill the buffers."""

import json
import os
import time

from rack import NetworkRack, need, verdict

WORKERS, BLOCK, RATE = 64, 1_000_000, "400mbit"
WRITER = f"""
import os, sys, time
worker = next((number for number in range(1, {WORKERS}) if os.fork() == 0), 0)
fd, block = os.open(f"/rack/data-{{worker}}", os.O_WRONLY | os.O_CREAT), os.urandom({BLOCK})
time.sleep(float(sys.argv[1]) * worker / {WORKERS})
for turn in range(1, 1 << 30):
    os.pwrite(fd, b"%08d" % turn + block, 0)
    open(f"/rack/written-{{worker}}-{{turn}}", "x").close()
    time.sleep(float(sys.argv[1]))
"""
READER = f"""
import os, sys
os.chdir(f"/rack/.snapshots/{{sys.argv[1]}}")
names = os.listdir()
def turns(worker):
    marked = [int(name.split("-")[2]) for name in names if name.startswith(f"written-{{worker}}-")]
    return [max(marked), int(open(f"data-{{worker}}", "rb").read(8) or 0)] if marked else [0, 0]
print(list(map(turns, range({WORKERS}))))
"""


def python(node):
    return ["run", "-w", node, "--mem=600M", "--", "/usr/bin/python3", "-c"]


with NetworkRack() as rack:
    rack.on(
        "compute-0",
        f"tc qdisc add dev eth0 root tbf rate {RATE} burst 1mb latency 20ms",
    )
    writer = rack.spawn(
        *python("compute-0"), WRITER, 10 if os.environ.get("CONTROL") else 0
    )
    for name in range(1, 4):
        time.sleep(2)
        need(writer.poll() is None, "the job has ended")
        rack.sk("snapshot", "create", name)
        turns = json.loads(rack.sk(*python("compute-1"), READER, name))
        if wrong := [
            (marked, written) for marked, written in turns if written < marked
        ]:
            verdict(
                False,
                f"snapshot {name} has markers without their blocks (marker, block): {wrong}",
            )
        rack.sk("snapshot", "delete", name)
    need(min(turns)[0] > 1, "the job has hardly written")
    verdict(True, f"{name} snapshots each had a state that existed")
