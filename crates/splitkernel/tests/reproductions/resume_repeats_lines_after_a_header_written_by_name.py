#!/usr/bin/env python3
"""G9: a resumed job's -o file ends with the output of one whole run.

A job begins its own -o file by name (`echo 1 > out`), has a checkpoint, and prints 2.
It resumes and completes, and the file is 1 2 2 3.
Cause: `Outputs::spans` in compute/src/init/output.rs takes a job that has appended nothing for one that
has written nothing. So its span is empty and not shared, and the resume neither copies nor cuts.
Right: the file ends with 1 2 3. CONTROL=1 writes the first line with `>>`."""

import os
import time

from rack import Rack, need, verdict, within

SCRIPT = f"""await() {{ until [ -e $1 ]; do sleep 0.1; done; }}
echo 1 {">>" if os.environ.get("CONTROL") else ">"} out; await act; echo 2; await go; echo 3"""

with Rack(compute=1) as rack:
    out = rack.files / "out"
    job = rack.sk("sbatch", "--parsable", "-D", "/rack", "--mem=128M", "-o", "out", "--wrap", SCRIPT).strip()
    need(within(30, lambda: out.exists() and out.read_text()), "the job did not start")
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    need(within(30, lambda: "2" in out.read_text()), "the job did not go on")
    rack.kill("compute-0")
    time.sleep(0.3)
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = out.read_text().split()
    verdict(lines[-3:] == ["1", "2", "3"], f"the file has {lines}")
