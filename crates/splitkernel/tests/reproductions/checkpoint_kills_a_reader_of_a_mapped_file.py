#!/usr/bin/env python3
"""G10, G13, K5: a checkpoint does not harm its job, and only a job that outgrows --mem is killed.

A program has 100M of its own, and only reads a private mapping of a 500M file, under --mem=256M.
The job completes by itself, but a checkpoint ends it as OUT_OF_MEMORY. ORDER=move moves it instead.
Cause: `Method::suspects` in cache/src/reclaim/victims.rs has a flush read even clean pages, so it
stores the file's bytes. Stored pages are charged for good.
Right: it completes. CONTROL=1 leaves the checkpoint out."""

import os
import time

from rack import Rack, need, verdict, within

JOB = r"""
import mmap, os, random, time, zlib
with open("/tmp/table", "wb") as file:
    for _ in range(500):
        file.write(random.randbytes(1 << 20))
table = mmap.mmap(os.open("/tmp/table", os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
heap = [random.randbytes(1 << 20) for _ in range(100)]
while not os.path.exists("/rack/go"):
    print("ready", zlib.crc32(table), flush=True)
    time.sleep(3)
"""

with Rack(compute=2, node_memory="2G") as rack:
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=256M", "--", "/usr/bin/python3", "-c", JOB).strip()
    need(within(60, lambda: rack.attempt("logs", job)[1].count("ready")), "the job did not start")
    if not os.environ.get("CONTROL"):
        print(rack.attempt(os.environ.get("ORDER", "checkpoint"), job)[2], end="")
    time.sleep(8)
    (rack.files / "go").touch()
    status, outcome, _ = rack.attempt("wait", job)
    verdict(status == 0, outcome.splitlines()[0])
