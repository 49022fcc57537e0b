#!/usr/bin/env python3
"""G5c: a resumed job repeats no other writer's output.

Two jobs have one `-o` file, and print lines of one length, as an array's tasks do. The second starts later, and so empties
the file, as under Slurm. The first then gets a checkpoint, prints on, and its node dies. It prints the second's line again.
Cause: `OutputSpan::is_shared` (compute/src/control.rs) only compares the job's count of bytes with the file's length. The
digest is taken at the checkpoint, when the bytes are already the other's.
Right: the second's line is there once. CONTROL=1 makes that line a byte longer."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """await() { until [ -e $1 ]; do sleep 0.1; done; }
echo task-1; await act; echo more; await go"""
LINE = "task-22" if os.environ.get("CONTROL") else "task-2"

with Rack(compute=1, extra=["--node-spill", "0"]) as rack:
    out = rack.files / "out"
    sbatch = [
        "sbatch",
        "--parsable",
        "-D",
        "/rack",
        "--mem=128M",
        "-o",
        "out",
        "--wrap",
    ]
    job = rack.sk(*sbatch, SCRIPT).strip()
    need(within(30, lambda: out.exists() and out.read_text()), "the job did not start")
    rack.sk("wait", rack.sk(*sbatch, f"echo {LINE}").strip())
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    need(within(30, lambda: "more" in out.read_text()), "the job did not print")
    rack.kill("compute-0")
    need(
        within(20, lambda: rack.attempt("start", "compute-0")[0] == 0),
        "the node did not start",
    )
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = out.read_text().split()
    verdict(
        lines.count(LINE) == 1, f"{LINE} was printed once, and the file has {lines}"
    )
