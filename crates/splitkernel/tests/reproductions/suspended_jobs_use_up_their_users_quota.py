#!/usr/bin/env python3
"""G1, W1: suspending some of a user's jobs harms none of the others.

A user has used none of a quota of 60M. Root suspends that user's array, whose six tasks run one program of 9M.
The copies take nearly all of the quota, and the user's other job, which writes 20M, fails with EDQUOT.
Cause: each job's copies of its program (compute/src/shim/spare_files.rs) counted against the quota.
Right: the job completes. CONTROL=1 leaves the suspension out."""

import json
import os
import shutil

from rack import Rack, need, verdict, within

UID = 61001
USER = {"user": UID, "group": UID, "extra_groups": []}
SCRIPT = "until [ -e /rack/go ]; do sleep 0.2; done; dd if=/dev/urandom of=/rack/result bs=1M count=20"

with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", f"{UID}:{UID}")
    with open(shutil.copy("/bin/sleep", rack.files), "ab") as program:
        program.write(os.urandom(9 << 20))
    rack.sk("run", "--mem=32M", "--", "sleep", 2, **USER)
    rack.sk("quota", "set", "--user", UID, "--bytes", "60M")
    submit = ["submit", "--parsable", "--mem=64M"]
    writer = rack.sk(*submit, "--", "sh", "-c", SCRIPT, **USER).strip()
    task = "echo ready; exec /rack/sleep 300"
    array = rack.sk(*submit, "--array=1-6", "--", "sh", "-c", task, **USER).strip()
    started = within(60, lambda: all("ready" in rack.attempt("logs", f"{array}_{i + 1}")[1] for i in range(6)))
    need(started, "the tasks did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("suspend", array)
    users = json.loads(rack.sk("quota", "--json"))
    used = sum(it["bytes"] for it in users if it["uid"] == UID) >> 20
    (rack.files / "go").touch()
    status = rack.attempt("wait", writer)[0]
    said = rack.sk("logs", writer).splitlines()[:1]
    verdict(status == 0 and used <= 30, f"the copies take {used}M of 60M, and the writer gave {status}: {said}")
