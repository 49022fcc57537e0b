#!/usr/bin/env python3
"""docs/promise-list.md, U1, G5b and G9: during an upgrade, a job that resumes keeps its sockets.

A job listens for both IPv4 and IPv6, as Java and Go do by default. It gets a checkpoint on an upgraded node, which fails.
It resumes on a node of the last release, where its listener refuses IPv4. With SUSPEND=1 it is suspended instead, and
its node is drained. OLD_SPLITKERNEL names the last release's binary. CONTROL=1 upgrades no node."""

import os

import rack as harness
from rack import Rack, need, verdict, within

NEW, OLD = harness.SK, os.environ.get("OLD_SPLITKERNEL")
need(OLD, "set OLD_SPLITKERNEL")
JOB = """import os, socket, time
server = socket.create_server(("::", 7000), family=socket.AF_INET6, dualstack_ipv6=True)
print("ready", flush=True)
while not os.path.exists("/rack/go"): time.sleep(0.1)
print("connect gave", socket.socket().connect_ex(("127.0.0.1", 7000)))"""

harness.SK = OLD
with Rack(compute=2) as rack:
    rack.kill("compute-0")
    harness.SK = OLD if os.environ.get("CONTROL") else NEW
    rack.start("compute-0")
    need(rack.whole(), "the rack is not whole")
    rack.sk("drain", "compute-1")
    job = rack.sk("submit", "--parsable", "--requeue", "--private-network", "--", "/usr/bin/python3", "-c", JOB).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    rack.sk("drain", "--undo", "compute-1")
    if os.environ.get("SUSPEND"):
        rack.sk("suspend", job), rack.sk("drain", "compute-0"), rack.sk("resume", job)
    else:
        rack.sk("checkpoint", job), rack.kill("compute-0")
    need(within(40, lambda: rack.sk("squeue", "-h", "-o", "%T %N").split() == ["RUNNING", "compute-1"]), "it did not resume")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    last = rack.sk("logs", job).splitlines()[-1]
    verdict(last == "connect gave 0", f"the job was COMPLETED, and its {last}")
