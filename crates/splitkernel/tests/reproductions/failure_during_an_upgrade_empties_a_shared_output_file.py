#!/usr/bin/env python3
"""docs/promise-list.md, F1 and U1: synced data survives a node's crash, also during an upgrade.

Two tasks share one -o file, with --open-mode=truncate. The second prints its result, syncs it and completes. The first gets
a checkpoint, prints a line and loses its node, which comes back upgraded. The task begins again, and empties the file.
OLD_SPLITKERNEL names the last release's binary. CONTROL=1 upgrades no node."""

import os

import rack as harness
from rack import Rack, need, verdict, within

NEW, OLD = harness.SK, os.environ.get("OLD_SPLITKERNEL")
need(OLD, "set OLD_SPLITKERNEL")
SCRIPT = """await() { until [ -e $1 ]; do sleep 0.1; done; }
touch up$SLURM_ARRAY_TASK_ID; await up1; await up2
if [ $SLURM_ARRAY_TASK_ID = 2 ]; then await first; echo result2; sync out; touch second; exit; fi
echo begun; echo $SLURM_JOB_ID > first
await act; echo progress; await go; echo result1"""

harness.SK = OLD
with Rack(compute=1) as rack:
    rack.sk("sbatch", "-D", "/rack", "--mem=128M", "-a", "1-2", "-o", "out", "--open-mode=truncate", "--wrap", SCRIPT)
    need(within(30, (rack.files / "second").exists), "the second task did not end")
    job, output = (rack.files / "first").read_text().strip(), rack.files / "out"
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    need(within(30, lambda: "progress" in output.read_text()), "the first task did not go on")
    rack.kill("compute-0")
    harness.SK = OLD if os.environ.get("CONTROL") else NEW
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = output.read_text().split()
    verdict("result2" in lines, f"both tasks were COMPLETED, and the file has {lines}")
