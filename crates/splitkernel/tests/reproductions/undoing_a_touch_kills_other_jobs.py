#!/usr/bin/env python3
"""P3, G11: when a compute node dies only its own processes die, and a suspended job outlives it.

After its checkpoint a job runs `touch` on a program in /rack, whose bytes never change. Its node dies, and it resumes.
A suspended job that runs that program then ends as NODE_FAIL, because the program "has been overwritten".
Cause: a change of times is guarded as a write is, and `undo_writes` (storage/src/names/contents.rs) always punches the
whole file, which gives it a new version of its data.
Right: the other jobs complete. CONTROL=1 touches the program too, but takes no checkpoint."""

import json
import os
import shutil

from rack import Rack, need, verdict, within

AWAIT = "await() { until [ -e /rack/$1 ]; do sleep 0.1; done; }; echo ready; "
TOUCH = "await act; touch /rack/tool; echo touched; await dead; echo back; await go"

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:

    def await_line(job, line):
        need(
            within(60, lambda: line in rack.attempt("logs", job)[1]),
            f"job {job} did not print {line}",
        )

    def start(shell, script, *options):
        job = rack.sk(
            "submit",
            "--parsable",
            "--mem=128M",
            *options,
            "--",
            shell,
            "-c",
            AWAIT + script,
        ).strip()
        await_line(job, "ready")
        return job

    shutil.copy("/bin/bash", rack.files / "tool")
    others = {
        "suspended": start("/rack/tool", "await go"),
        "running": start("/rack/tool", "await go; help >/dev/null", "-w", "compute-1"),
    }
    rack.sk("suspend", others["suspended"])
    toucher = start("bash", TOUCH, "--requeue", "-w", "compute-0")
    if not os.environ.get("CONTROL"):
        rack.sk("checkpoint", toucher)
    (rack.files / "act").touch()
    await_line(toucher, "touched")
    rack.kill("compute-0")
    need(
        within(20, lambda: rack.attempt("start", "compute-0")[0] == 0),
        "the node did not start",
    )
    (rack.files / "dead").touch()
    await_line(toucher, "back")
    rack.attempt("resume", others["suspended"])
    (rack.files / "go").touch()
    status = rack.attempt("wait", *others.values())[0]
    ends = {
        name: json.loads(rack.sk("jobs", "--json", job))[0]
        for name, job in others.items()
    }
    verdict(
        status == 0,
        {name: (end["state"], end.get("reason")) for name, end in ends.items()},
    )
