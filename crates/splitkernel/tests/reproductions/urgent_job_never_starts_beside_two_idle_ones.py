#!/usr/bin/env python3
"""Q8: "An urgent job that lacks only CPUs or cache starts by suspending others".

Each of three nodes is filled by an ordinary job. Two urgent jobs take a node each, and are idle, so their victims run again.
A third urgent job could have the last node, but stays PENDING, while those two victims are suspended and resumed in turn.
Cause: leader/preemption.rs, `plan` counts the victim's CPUs as freed, though they are only lent (leader/lending.rs).
Right: the job on the last node makes way. CONTROL=1 keeps the first two urgent jobs busy."""

import json
import os

from rack import Rack, need, verdict, within

CONTROL = bool(os.environ.get("CONTROL"))

with Rack(compute=3) as rack:

    def state(job):
        return json.loads(rack.sk("jobs", "--json", job))[0]["state"]

    def submit(qos, script):
        options = ["--parsable", "--mem=64M", "-D", "/rack", "--exclusive", "--qos", qos]
        job = rack.sk("sbatch", *options, "--wrap", script).strip()
        return job, within(30, lambda: state(job) == "RUNNING")

    ordinary = [submit(qos, "sleep 300")[0] for qos in ("normal", "low", "low")]
    for _ in range(2):
        need(submit("urgent", "while :; do :; done" if CONTROL else "sleep 300")[1], "no urgent job started")
    within(30, lambda: all(state(job) == "RUNNING" for job in ordinary))
    last, has_started = submit("urgent", "sleep 300")
    paused = rack.sk("sacct", "-nPX", "-o", "Suspended", "-j", ",".join(ordinary)).split()
    verdict(has_started, f"the third urgent job is {state(last)}; the ordinary ones have been suspended for {paused}")
