#!/usr/bin/env python3
"""G12, and docs/checkpoints.md: a checkpoint is void once somebody has removed a name that its job had made.

A job takes a lock by `mkdir work/lock`, and gets a checkpoint. Its node dies. Somebody clears up by `mv work work.failed`,
makes `work` again, and takes the lock. The job resumes inside its critical section all the same, and overwrites their result.
Cause: `is_intact` (storage/src/names/checkpoints/mod.rs) looks for each name in its parent's inode, wherever that is now.
Right: the job begins again, and finds the lock taken. CONTROL=1 clears up by `rm -r work`."""

import json
import os
import shutil

from rack import Rack, need, verdict, within

SCRIPT = """mkdir work/lock || exit 0
echo ready; until [ -e go ]; do sleep 0.1; done
echo "the dead job's" > work/result; rmdir work/lock"""

with Rack(compute=1, extra=["--node-spill", "0"]) as rack:
    (work := rack.files / "work").mkdir()
    options = ["--parsable", "--requeue", "-D", "/rack", "--mem=128M"]
    job = rack.sk("submit", *options, "--", "sh", "-c", SCRIPT).strip()
    need(
        within(30, lambda: "ready" in rack.attempt("logs", job)[1]),
        "the job did not start",
    )
    rack.sk("checkpoint", job)
    rack.kill("compute-0")
    is_dead = within(
        30, lambda: json.loads(rack.sk("jobs", "--json", job))[0]["state"] == "PENDING"
    )
    need(is_dead, "the job was not requeued")
    if os.environ.get("CONTROL"):
        shutil.rmtree(work)
    else:
        work.rename(rack.files / "work.failed")
    (work / "lock").mkdir(parents=True)
    (work / "result").write_text("the new holder's")
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    result, is_locked = (work / "result").read_text().strip(), (work / "lock").exists()
    verdict(
        is_locked,
        f"the new holder's lock is {'there' if is_locked else 'gone'}, and the result is {result}",
    )
