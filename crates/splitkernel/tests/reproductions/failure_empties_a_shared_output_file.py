#!/usr/bin/env python3
"""P2, G9: synced data survives a node's crash, and a job goes on from its checkpoint.

Two array tasks share one -o file, with --open-mode=truncate. The second prints its result,
syncs it and completes. The first then gets a checkpoint, prints a line and loses its node.
Cause: that line voids the checkpoint (`Standby::precaution` in file-client/src/callers/standbys.rs),
so the task begins again, which empties the whole file.
Right: the result stays. CONTROL=1 leaves the line after the checkpoint out."""

import json
import os
import time

from rack import Rack, need, verdict, within

SCRIPT = f"""await() {{ until [ -e $1 ]; do sleep 0.1; done; }}
touch up$SLURM_ARRAY_TASK_ID; await up1; await up2
if [ $SLURM_ARRAY_TASK_ID = 2 ]; then await first; echo result2; sync out; touch second; exit; fi
echo begun; echo $SLURM_JOB_ID > first
await act; {":" if os.environ.get("CONTROL") else "echo progress"}
await go; echo result1"""

with Rack(compute=1) as rack:
    options = ["-D", "/rack", "--mem=128M", "-a", "1-2", "-o", "out", "--open-mode=truncate"]
    rack.sk("sbatch", *options, "--wrap", SCRIPT)
    need(within(30, (rack.files / "second").exists), "the second task did not end")
    job = (rack.files / "first").read_text().strip()
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    time.sleep(1)
    rack.kill("compute-0")
    time.sleep(0.3)
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    has_resumed = bool(json.loads(rack.sk("jobs", "--json", job))[0].get("resumed"))
    lines = (rack.files / "out").read_text().split()
    verdict("result2" in lines, f"resumed: {has_resumed}; the file has {lines}")
