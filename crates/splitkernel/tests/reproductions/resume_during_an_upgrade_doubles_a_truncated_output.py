#!/usr/bin/env python3
"""docs/checkpoints.md: with `--open-mode=truncate` a resumed job's file is cut back, and so holds one run. Also G9 and U1.

A job's node fails during an upgrade, and the job resumes on an upgraded node. Its own -o file then has the lines of the
first attempt, and after them the whole run again. OLD_SPLITKERNEL names the last release's binary. CONTROL=1 upgrades no node."""

import os

import rack as harness
from rack import Rack, need, verdict, within

NEW, OLD = harness.SK, os.environ.get("OLD_SPLITKERNEL")
need(OLD, "set OLD_SPLITKERNEL")
JOB = "await() { until [ -e /rack/$1 ]; do sleep 0.1; done; }; echo 1; await saved; echo 2; await go; echo 3"

harness.SK = OLD
with Rack(compute=2) as rack:
    rack.kill("compute-1")
    options = ["--parsable", "--requeue", "-o", "/rack/out", "--open-mode=truncate"]
    job, output = rack.sk("submit", *options, "--wrap", JOB).strip(), rack.files / "out"
    harness.SK = OLD if os.environ.get("CONTROL") else NEW
    need(within(30, lambda: output.exists() and output.read_text() == "1\n"), "the job did not start")
    rack.start("compute-1")
    need(rack.whole(), "the rack is not whole")
    rack.sk("checkpoint", job)
    (rack.files / "saved").touch()
    need(within(30, lambda: "2" in output.read_text()), "the job did not go on")
    rack.kill("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = output.read_text().split()
    verdict(lines == ["1", "2", "3"], f"the job was COMPLETED, and its file has {lines}")
