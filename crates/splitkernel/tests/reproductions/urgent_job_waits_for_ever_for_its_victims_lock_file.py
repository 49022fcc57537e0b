#!/usr/bin/env python3
"""docs/promise-list.md, Q8, and docs/sharing.md: jobs that make way for an urgent one "lose no work, and resume before any queued job that is not urgent".
A job holds a lock folder (mkdir) for 8 s. It is suspended for an urgent job that waits for the same lock, and 45 s later neither has moved. A port does the same.
Right: both jobs end, for example because the suspended job may run while the urgent one leaves its CPUs idle."""
import json
import os

from rack import Rack, need, verdict, within

CONTROL = bool(os.environ.get("CONTROL"))


def submit(rack, script, *options, **how):
    return rack.sk("sbatch", "--parsable", "--mem=128M", "-D", "/rack", *options, "--wrap", script, **how).strip()


def has_ended(rack, job, seconds=60):
    return within(seconds, lambda: info(rack, job)["state"] not in ("PENDING", "RUNNING", "COMPLETING", "SUSPENDED"))


def info(rack, job):
    return json.loads(rack.sk("jobs", "--json", job))[0]


with Rack(compute=1) as rack:
    script = "until mkdir {0} 2>/dev/null; do sleep 0.5; done; sleep {1}; rmdir {0}"
    first = submit(rack, script.format("lock", 8), "--exclusive")
    need(within(30, (rack.files / "lock").exists), "the first job did not start")
    urgent = submit(rack, script.format("other" if CONTROL else "lock", 1), "--exclusive", "--qos", "urgent")
    ended = has_ended(rack, urgent, 45) and has_ended(rack, first, 30)
    states = [info(rack, job)["state"] for job in (first, urgent)]
verdict(ended, f"the job of 8 s is {states[0]}, and the urgent job of 1 s is {states[1]}")
