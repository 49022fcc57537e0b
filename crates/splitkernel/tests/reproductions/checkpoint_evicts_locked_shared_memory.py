#!/usr/bin/env python3
"""docs/differences.md: pages that the program has locked are never paged.

A job locks one System V segment by SHM_LOCK, and one shared mapping by `mlock`, and later streams through other memory.
After a checkpoint, `mincore` finds none of those pages resident. Private locked pages stay.
Likely cause: the flush for a checkpoint drops shared pages from the kernel's cache, and nothing brings locked ones back.
Right: no locked page leaves the node. CONTROL=1 leaves the checkpoint out."""

import os

from rack import Rack, need, verdict, within

JOB = r"""
import ctypes, mmap, os, time
libc, pointer, size = ctypes.CDLL(None), ctypes.c_void_p, 2 << 20
libc.shmat.restype = pointer
segment, shared = libc.shmget(0, size, 0o600), mmap.mmap(-1, size)
places = [libc.shmat(segment, None, 0), ctypes.addressof(ctypes.c_char.from_buffer(shared))]
SHM_LOCK = 11
assert libc.shmctl(segment, SHM_LOCK, None) == 0 and libc.mlock(pointer(places[1]), size) == 0
for place in places:
    ctypes.memset(place, 1, size)
print("ready", flush=True)
while not os.path.exists("/rack/go"):
    time.sleep(0.05)
others, piece = mmap.mmap(-1, 150 << 20, mmap.MAP_PRIVATE), os.urandom(1 << 20)
for at in [*range(150)] * 2:
    others[at << 20 : at + 1 << 20] = piece
for place in places:
    resident = ctypes.create_string_buffer(512)
    libc.mincore(pointer(place), size, resident)
    print(sum(1 - (page & 1) for page in resident.raw))
"""

with Rack(compute=2) as rack:
    options = ["--parsable", "--requeue", "--mem=300M", "--cache=48M"]
    job = rack.sk("submit", *options, "--", "/usr/bin/python3", "-c", JOB).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("checkpoint", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    segment, mapping = rack.sk("logs", job).split()[-2:]
    figure = f"of 512 locked pages each, the segment lost {segment} and the mapping {mapping}"
    verdict(segment == mapping == "0", figure)
