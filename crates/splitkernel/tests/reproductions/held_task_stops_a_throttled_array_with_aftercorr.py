#!/usr/bin/env python3
"""docs/sharing.md: `scontrol hold 40_3` keeps that task in the queue. J10, J11: the others run, at most %N at a time.

A second array follows a first by `aftercorr`, one task at a time, and its first task is held. The other tasks never
start, though their partners have succeeded and the rack is idle. `squeue` gives JobArrayTaskLimit while none runs.
Cause: state/queue/mod.rs, `release` gives the place to a held task if no other is ready yet, and
`tell_dependents` does not take it back when another becomes ready.
Right: the other tasks complete. With CONTROL=1 the last task is held instead of the first."""

import os

from rack import Rack, verdict, within

HELD = 3 if os.environ.get("CONTROL") else 1

with Rack(compute=1) as rack:

    def sbatch(*words):
        return rack.sk(
            "sbatch", "--parsable", "--mem=64M", "-a", "1-3%1", *words, cwd=rack.files
        ).strip()

    def left():
        return rack.sk("squeue", "-h", "-r", "-o", "%i %T %r").splitlines()

    first = sbatch("--wrap", "until [ -e go ]; do sleep 0.2; done")
    second = sbatch("-d", f"aftercorr:{first}", "--wrap", "true")
    rack.sk("scontrol", "hold", f"{second}_{HELD}")
    (rack.files / "go").touch()
    rack.sk("wait", first)
    verdict(
        within(30, lambda: len(left()) == 1),
        f"after the first array's success, the queue has {left()}",
    )
