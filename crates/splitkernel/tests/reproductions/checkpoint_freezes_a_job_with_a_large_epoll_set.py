#!/usr/bin/env python3
"""checkpoints.md: a checkpoint pauses a job while its changed pages are written out, and one that fails leaves it unharmed.

A job of 10M watches 16,000 event files with one epoll set. A checkpoint freezes it for far longer than the 30 s that a
description may take, and then fails. Right: the job runs again within 40 s. CONTROL=1 leaves the files out of the set."""

import os

from rack import Rack, need, verdict, within

JOB = r"""
import os, resource, select, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (16100, 16100))
watched = select.epoll()
for file in [os.eventfd(0) for _ in range(16000)]:
    if not sys.argv[1]:
        watched.register(file, select.EPOLLIN)
print("ready", flush=True)
longest, last = 0, time.time()
while not longest or not os.path.exists("/rack/go") or time.time() - last > 1:
    time.sleep(0.1)
    longest, last = max(longest, time.time() - last), time.time()
print(round(longest))
"""

with Rack(compute=1) as rack:
    command = ["/usr/bin/python3", "-c", JOB, os.environ.get("CONTROL", "")]
    job = rack.sk("submit", "--parsable", "--requeue", "--", *command).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    _, _, refusal = rack.attempt("checkpoint", job)
    (rack.files / "go").touch()
    status, _, _ = rack.attempt("wait", job, timeout=120)
    pause = int(rack.sk("logs", job).split()[-1]) if status == 0 else 120
    verdict(pause < 40, f"the job was frozen for at least {pause} s. {refusal.strip()}")
