#!/usr/bin/env python3
"""docs/operating.md: the dashboard shows jobs by their state. An array's failed tasks are requeued, and complete within a second. The dashboard calls them `FAILED`
for good. Cause: it reads an ended job again only if a sample has seen it or an earlier one active (splitkernel/src/commands/dashboard/jobs.rs, `settled_up_to`).
Right: it agrees with `jobs`. In the control, the second attempts last 3 s."""
import http.client
import json
import os
import time

from rack import Rack, need, verdict, within

SECONDS = 3 if os.environ.get("CONTROL") else 0
TASK = f"[ $SLURM_ARRAY_TASK_ID = 5 ] && sleep 100; [ -e fixed ] && sleep {SECONDS}"
with Rack(compute=1) as rack:
    address = rack.spawn("dashboard", "--listen", "127.0.0.1:0").stdout.readline().split("/")[2]
    def counts():
        connection = http.client.HTTPConnection(address, timeout=10)
        connection.request("GET", "/rack.json")
        return json.load(connection.getresponse())["counts"]
    array = rack.sk("sbatch", "--array=1-5", "--mem=32M", "--wrap", TASK, cwd=rack.files).split()[-1]
    need(within(20, lambda: counts().get("failed") == 4), "the tasks did not fail")
    (rack.files / "fixed").touch()
    for index in range(1, 5):
        rack.sk("scontrol", "requeue", f"{array}_{index}")
        rack.sk("wait", f"{array}_{index}")
    time.sleep(5)
    shown = counts()
verdict("failed" not in shown, f"four tasks have completed and none is failed, and the dashboard shows {shown}")
