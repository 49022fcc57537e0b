#!/usr/bin/env python3
"""G9, and docs/slurm.md: "A requeued job appends to its output files, unless it has `--open-mode=truncate`".

A job with that option prints its results to a file of its own, and its progress to an `-e` file that others write too.
Its node dies after a checkpoint. It begins again and completes, and its own file has the first attempt's results as well.
Cause: checkpoints/restoring.rs, `claim` gives up with OUTPUT_IS_MINGLED for the shared file, and `keeps_output`
(attempt/mod.rs) then keeps both files.
Right: the job's own file has one run. CONTROL=1 takes no checkpoint."""

import os
import time

from rack import Rack, need, verdict, within

SCRIPT = """await() { until [ -e $1 ]; do sleep 0.1; done; }
echo 1; echo first >&2; await act; echo 2; echo second >&2; await go; echo 3"""

with Rack(compute=1) as rack:
    progress = rack.files / "progress"

    def another_adds_a_line_after(word):
        need(within(30, lambda: progress.exists() and word in progress.read_text()), f"no {word} line")
        rack.sk("run", "--mem=64M", "--", "sh", "-c", "echo other >> /rack/progress")

    options = ["--parsable", "-D", "/rack", "--mem=128M", "-o", "results", "-e", "progress"]
    job = rack.sk("sbatch", *options, "--open-mode=truncate", "--wrap", SCRIPT).strip()
    another_adds_a_line_after("first")
    if not os.environ.get("CONTROL"):
        rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    another_adds_a_line_after("second")
    rack.kill("compute-0")
    time.sleep(0.3)
    rack.start("compute-0")
    (rack.files / "go").touch()
    rack.sk("wait", job)
    results = (rack.files / "results").read_text().split()
    verdict(results == ["1", "2", "3"], f"the job completed, and its own file has {results}")
