#!/usr/bin/env python3
"""G2, N15, N18: a suspended job keeps its open files, and one that has a FIFO in /rack stays on its node.

A job's -o file is a FIFO, which another job on its node reads. The first is suspended, and leaves its node.
The reader gets the end of the file, and is COMPLETED with half the output. The writer never resumes, since its new pid 1
waits for a reader, and `resume` hangs. A `move` freezes it likewise.
Cause: pid 1 holds the FIFO and the job only a pipe (compute/src/init/output.rs), so the supervisor sees no obstacle.
Right: the job is suspended in place, and the reader gets both lines. CONTROL=1 has the job open the FIFO itself."""

import json
import os

from rack import Rack, need, verdict, within

SCRIPT = "echo one; until [ -e /rack/go ]; do sleep 0.1; done; echo two"


def state(job):
    return json.loads(rack.sk("jobs", "--json", job))[0]["state"]


with Rack(compute=1) as rack:
    os.mkfifo(rack.files / "fifo")
    submit = ["submit", "--parsable", "--mem=64M"]
    reader = rack.sk(*submit, "--", "cat", "/rack/fifo").strip()
    if os.environ.get("CONTROL"):
        command = ["--", "sh", "-c", f"exec >/rack/fifo; {SCRIPT}"]
    else:
        command = ["-o", "/rack/fifo", "--", "sh", "-c", SCRIPT]
    writer = rack.sk(*submit, *command).strip()
    started = within(30, lambda: "one" in rack.attempt("logs", reader)[1])
    need(started, "the jobs did not start")
    rack.sk("suspend", writer)
    rack.attempt("resume", writer, timeout=15)
    (rack.files / "go").touch()
    rack.attempt("wait", reader, writer, timeout=30)
    lines = rack.sk("logs", reader).split()
    figure = f"the reader is {state(reader)} with {lines}, and the writer is {state(writer)}"
    verdict(lines == ["one", "two"], figure)
