#!/usr/bin/env python3
"""G4, N29: a moved job gives the output that it would have given, and notices only what suspending.md lists.

A job allocates most of its /dev/shm by `posix_fallocate`, and later asks for as much again, with /tmp as its fallback.
That gives ENOSPC, unless the job has been moved: the first file then has no blocks, the same room is promised again,
and the job is killed as it fills both files. Suspensions and resumes do the same.
Cause: `Volume::allocations` (compute/shared-memory/src/volume.rs) was not among what tree/saved.rs saves.
Right: the job falls back, and completes. CONTROL=1 leaves the move out."""

import json
import os

from rack import Rack, need, verdict, within

SCRIPT = """fallocate -l 90M /dev/shm/first
echo ready; until [ -e /rack/go ]; do sleep 0.1; done
stat -c '%b blocks' /dev/shm/first
for second in /dev/shm/second /tmp/second; do fallocate -l 90M $second 2>/dev/null && break; done
echo $second
for file in /dev/shm/first $second; do dd if=/dev/urandom of=$file bs=1M count=90 conv=notrunc status=none; done
sleep 3"""

with Rack(compute=2) as rack:
    options = ["--parsable", "--mem=128M"]
    job = rack.sk("submit", *options, "--", "sh", "-ec", SCRIPT).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("move", job)
    (rack.files / "go").touch()
    rack.attempt("wait", job)
    state = json.loads(rack.sk("jobs", "--json", job))[0]["state"]
    lines = rack.sk("logs", job).splitlines()
    verdict(state == "COMPLETED" and "/tmp/second" in lines, f"{state}: {lines}")
