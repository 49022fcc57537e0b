#!/usr/bin/env python3
"""P2, and docs/checkpoints.md: a file is cut back "unless others have written there or it was synced".

After its checkpoint a job prints a random result. A login machine reads it and calls fsync on the file.
The job's node dies, the job resumes, and the synced result is gone.
Cause: only the job's own node sends `KeepTail` (file-client/src/client/effects.rs), so the
storage nodes never hear of another machine's fsync.
Right: the result stays. CONTROL=1 has a job on the same node make the fsync."""

import os
import subprocess
import time

from rack import Rack, need, verdict, within

SCRIPT = """await() { until [ -e $1 ]; do sleep 0.1; done; }
echo ready; await act; cat /proc/sys/kernel/random/uuid; await go"""

with Rack(compute=1) as rack:
    out = rack.files / "out"
    options = ["--parsable", "-D", "/rack", "--mem=128M", "-o", "out", "--open-mode=truncate"]
    job = rack.sk("sbatch", *options, "--wrap", SCRIPT).strip()
    need(within(30, lambda: out.exists() and out.read_text()), "the job did not start")
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    need(within(30, lambda: len(out.read_text().split()) == 2), "the job gave no result")
    result = out.read_text().split()[1]
    if os.environ.get("CONTROL"):
        rack.sk("run", "--mem=64M", "--", "sync", "/rack/out")
    else:
        subprocess.run(["sync", out], check=True)
    rack.kill("compute-0")
    time.sleep(0.3)
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = out.read_text().split()
    verdict(result in lines, f"{result} was synced, and the file has {lines}")
