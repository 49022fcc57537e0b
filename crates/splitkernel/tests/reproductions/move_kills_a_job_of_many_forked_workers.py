#!/usr/bin/env python3
"""G4, K5: a moved job gives the output that it would have given, and only a job that outgrows --mem is killed.

A hundred forked Python workers, which mostly sleep, complete under --mem=112M.
They peak at half of that. A move ends the job as OUT_OF_MEMORY.
Likely cause: the rebuild gives each process its own copy of the unpaged pages that forks had shared
(`write_unpaged_pages` in supervisor/src/tracer/rebuild/memory.rs), so 27M of them become 130M.
Right: it completes, even if the move is refused. CONTROL=1 leaves the move out."""

import os
import re
import time

from rack import Rack, need, verdict, within

JOB = r"""
import os, random, time, zlib
table = random.randbytes(1 << 20)
for _ in range(100):
    if os.fork() == 0:
        while not os.path.exists("/rack/go"):
            zlib.crc32(table)
            time.sleep(3)
        os._exit(0)
print("ready", flush=True)
for _ in range(100):
    os.wait()
"""

with Rack(compute=2, node_memory="2G") as rack:
    job = rack.sk("submit", "--parsable", "--mem=112M", "--", "/usr/bin/python3", "-c", JOB).strip()
    need(within(60, lambda: "ready" in rack.attempt("logs", job)[1]), "the workers did not start")
    if not os.environ.get("CONTROL"):
        rack.attempt("move", job)
    time.sleep(10)
    (rack.files / "go").touch()
    status, outcome, _ = rack.attempt("wait", job)
    peaks = re.findall(r'"(peak\w+)": *(\d+)', rack.sk("jobs", "--json", job))
    verdict(status == 0, f"{outcome.splitlines()[0]}; {peaks}")
