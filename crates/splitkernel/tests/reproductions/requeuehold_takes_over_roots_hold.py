#!/usr/bin/env python3
"""docs/sharing.md: "If root has held it, only root may release it".

Root holds a user's running task, so that it does not run again. The user cannot release that. But once the task has ended,
the user's `scontrol requeuehold` makes the hold their own, and they release it.
Cause: state/ending.rs, `requeue_ended` overwrites the hold, and the leader makes no `check_right` for that command.
Right: the task stays held. CONTROL=1 uses `scontrol requeue`."""

import os

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    options = ["--parsable", "--mem=64M", "-D", "/rack", "-o", "/dev/null", "-a", "1-2%1"]
    task = rack.sk("sbatch", *options, "--wrap", "sleep 300", **USER).strip() + "_1"

    def runs():
        return rack.sk("squeue", "-h", "-o", "%T", "-j", task).strip() == "RUNNING"

    need(within(30, runs), "the task did not start")
    rack.sk("scontrol", "hold", task)
    rack.sk("scancel", task, **USER)
    rack.attempt("wait", task)
    rack.attempt("scontrol", "requeue" if os.environ.get("CONTROL") else "requeuehold", task, **USER)
    status, _, errors = rack.attempt("scontrol", "release", task, **USER)
    rack.sk("scancel", task[:-1] + "2", **USER)
    verdict(not within(3, runs), f"the user's release gave {status} {errors.strip()}")
