#!/usr/bin/env python3
"""G8, G9, N46: an ordinary job gets checkpoints, is moved by a drain, and makes way for an urgent one.

A script with --mem=128M guards itself by `ulimit -v 500000`, and uses under 3M of that.
It is refused a checkpoint, a move and a suspension, although an agent fits five times.
Cause: SPARE_BYTES_MIN in supervisor/src/paged/limits.rs asks for 530M, whatever the job's --mem.
Right: all three work. CONTROL=1 leaves the limit out."""

import os

from rack import Rack, need, verdict, within

LIMIT = "unlimited" if os.environ.get("CONTROL") else 500000
SCRIPT = f"ulimit -v {LIMIT}; echo ready; until [ -e /rack/go ]; do sleep 0.1; done"

with Rack(compute=2) as rack:
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=128M", "--", "sh", "-c", SCRIPT).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    answers = [rack.attempt(order, job) for order in ("checkpoint", "move", "suspend")]
    rack.attempt("resume", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    refusals = [errors.strip() for status, _, errors in answers if status != 0]
    verdict(not refusals, f"{len(refusals)} of 3 were refused {refusals[-1:]}")
