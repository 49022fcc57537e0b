#!/usr/bin/env python3
"""Unchanged programs never notice the split (W1).
A lone process takes a write lease on its file in /dev/shm, and fills the file. It dies of SIGIO.
Cause: crates/compute/shared-memory/src/flusher.rs, Flusher::spawn, and page_cache.rs, PageCache::sync open
the file to have its pages written back, which breaks the lease.
Right: paging breaks no lease, or F_SETLEASE is refused. CONTROL=1 gives the job a cache that fits."""

import os

from rack import Rack, verdict

JOB = """
import contextlib, fcntl, mmap, os
file = os.open("/dev/shm/table", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 64 << 20)
with contextlib.suppress(BlockingIOError):
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
memory = mmap.mmap(file, 64 << 20)
for _ in range(64):
    memory.write(b"x" * (1 << 20))
"""
cache = "256M" if os.environ.get("CONTROL") else "20M"
with Rack(compute=1) as rack:
    options = ["--mem", "256M", "--cache", cache]
    status, _, errors = rack.attempt(
        "run", *options, "--", "/usr/bin/python3", "-c", JOB
    )
verdict(status == 0, f"exit {status} {errors.strip()}")
