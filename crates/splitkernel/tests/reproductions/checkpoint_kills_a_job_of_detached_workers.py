#!/usr/bin/env python3
"""K5, G4: only a job that outgrows --mem is killed, and one that cannot be saved runs on unharmed.

A small Python program detaches 60 idle workers by forking twice. They peak at under half of --mem=150M.
A checkpoint ends the job as OUT_OF_MEMORY, and so does ORDER=move or ORDER=suspend.
Likely cause: the launcher stays light, and each child is adopted by itself at its own fork (`is_crowded_by_a_copy_of` in
supervisor/src/tracer/adoption.rs). The flush then stores and charges the pages that all of them share once for each.
Right: it completes, even if the checkpoint is refused. CONTROL=1 leaves the checkpoint out."""

import os
import re
import time

from rack import Rack, need, verdict, within

JOB = r"""
import os, random, subprocess, time
def work():
    while not os.path.exists("/rack/go"):
        time.sleep(1)
for _ in range(60):
    if os.fork() == 0:
        if os.fork() == 0:
            work()
        os._exit(0)
    os.wait()
time.sleep(5)
print("ready", flush=True)
work()
"""

with Rack(compute=2, node_memory="2G") as rack:
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=150M", "--", "/usr/bin/python3", "-c", JOB)
    job = job.strip()
    need(within(60, lambda: "ready" in rack.attempt("logs", job)[1]), "the workers did not start")
    if not os.environ.get("CONTROL"):
        rack.attempt(os.environ.get("ORDER", "checkpoint"), job)
        rack.attempt("resume", job)
    time.sleep(5)
    (rack.files / "go").touch()
    status, outcome, _ = rack.attempt("wait", job)
    peaks = re.findall(r'"(peak\w+)": *(\d+)', rack.sk("jobs", "--json", job))
    verdict(status == 0, f"{outcome.splitlines()[0]}; {peaks}")
