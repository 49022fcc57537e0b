#!/usr/bin/env python3
"""G12, N8: a checkpoint is void once somebody has removed a name that its job had made.

A worker claims a task by `mv todo/task running/task`, and gets a checkpoint. Its node dies. Somebody puts the task back,
and a second worker claims it in the same way. The first resumes all the same, and the task is done twice.
Cause: `is_intact` (storage/src/names/checkpoints/mod.rs) only compares each name's inode, which a rename or a link keeps.
Right: the first worker begins again, and finds no task. CONTROL=1 puts a copy of the task back.
LINK=1 has the workers lock by `ln`, and the stale lock is removed."""

import json
import os
import shutil

from rack import Rack, need, verdict, within

LINK = os.environ.get("LINK")
SCRIPT = f"""{"ln" if LINK else "mv"} todo/task running/task || exit 0
echo claimed; until [ -e go ]; do sleep 0.1; done
echo "paid by job $SLURM_JOB_ID" >> ledger"""


def start_worker():
    options = ["--parsable", "--requeue", "-D", "/rack", "--mem=128M"]
    job = rack.sk("submit", *options, "--", "sh", "-c", SCRIPT).strip()
    has_task = within(30, lambda: "claimed" in rack.attempt("logs", job)[1])
    need(has_task, "a worker got no task")
    return job


def state(job):
    return json.loads(rack.sk("jobs", "--json", job))[0]


with Rack(compute=1, extra=["--node-spill", "0"]) as rack:
    waiting, claimed = rack.files / "todo/task", rack.files / "running/task"
    waiting.parent.mkdir(), claimed.parent.mkdir()
    waiting.write_text("pay\n")
    first = start_worker()
    rack.sk("checkpoint", first)
    rack.kill("compute-0")
    need(within(30, lambda: state(first)["state"] == "PENDING"), "it was not requeued")
    rack.sk("scontrol", "hold", first)
    if os.environ.get("CONTROL"):
        waiting.unlink(missing_ok=True)
        shutil.copy(claimed, waiting)
        claimed.unlink()
    elif LINK:
        claimed.unlink()
    else:
        claimed.rename(waiting)
    rack.start("compute-0")
    second = start_worker()
    rack.sk("scontrol", "release", first)
    need(within(60, lambda: state(first)["state"] != "PENDING"), "it did not run again")
    (rack.files / "go").touch()
    rack.sk("wait", first, second)
    lines = (rack.files / "ledger").read_text().splitlines()
    verdict(len(lines) == 1, f"resumed: {state(first).get('resumed')}; ledger: {lines}")
