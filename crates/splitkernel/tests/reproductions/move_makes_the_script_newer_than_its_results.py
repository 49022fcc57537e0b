#!/usr/bin/env python3
"""G4: a moved job gives the output that it would have given, and notices only what docs/suspending.md lists.

A script writes a result in /tmp, and at its end copies back what is newer than itself (`find -newer "$0"`).
After a move, a suspension or a resume it copies nothing and succeeds, so the result ends with its /tmp.
Cause: `add_script` (compute/src/init/root.rs) writes the script afresh on each node, with the present time.
Right: the result is copied. CONTROL=1 does not move the job."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """sleep 0.1; echo 42 > /tmp/result; echo ready
until [ -e go ]; do sleep 0.1; done
find /tmp -name 'result*' -newer "$0" -exec cp {} . ';'"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    out = rack.files / "out"
    job = rack.sk(
        "sbatch",
        "--parsable",
        "-D",
        "/rack",
        "--mem=128M",
        "-o",
        "out",
        "--wrap",
        SCRIPT,
    ).strip()
    need(within(30, lambda: out.exists() and out.read_text()), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    is_copied = (rack.files / "result").exists()
    verdict(
        is_copied,
        f"the job succeeded, and its result was {'copied' if is_copied else 'not copied'}",
    )
