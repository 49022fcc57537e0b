#!/usr/bin/env python3
"""checkpoints.md: a checkpoint pauses a job while its changed pages are written out, and one that fails leaves it unharmed.

A job watches thousands of event files with one epoll set. The time to describe that grows with the square of their
number: 16,000 froze the job for minutes. Right: such a set is refused, and the job runs on."""

from rack import Rack, need, verdict, within

JOB = r"""
import os, resource, select, time
resource.setrlimit(resource.RLIMIT_NOFILE, (4200, 4200))
watched = select.epoll()
for file in [os.eventfd(0) for _ in range(4097)]:
    watched.register(file, select.EPOLLIN)
print("ready", flush=True)
while not os.path.exists("/rack/go"):
    time.sleep(0.1)
"""

with Rack(compute=1) as rack:
    job = rack.sk("submit", "--parsable", "--requeue", "--", "/usr/bin/python3", "-c", JOB).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    _, _, refusal = rack.attempt("checkpoint", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    verdict("epoll set with over 4096" in refusal, f"`checkpoint` said {refusal.strip()!r}")
