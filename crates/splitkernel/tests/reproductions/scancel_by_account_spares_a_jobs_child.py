#!/usr/bin/env python3
"""J9: `scancel` cancels the jobs that its filters match.

A job starts another with `splitkernel run -A other`. `squeue -A other` lists that one, but `scancel -A other`
exits 0 and leaves it running. So does `scancel -n NAME -t RUNNING`.
Cause: `execute` in slurm/scancel.rs drops every job that has a parent, also if the parent is not cancelled.
Right: it drops only steps, and children whose parent is cancelled too. CONTROL=1 starts the job from outside."""

import os

from rack import Rack, need, verdict, within

RUN = "run --mem 64M -A other -- sleep 1000".split()
with Rack(compute=1) as rack:

    def listed():
        return rack.sk("squeue", "-h", "-A", "other", "-o", "%T").split()

    rack.spawn(*RUN) if os.environ.get("CONTROL") else rack.sk("submit", "--", "/run/splitkernel-bin/splitkernel", *RUN)
    need(within(30, lambda: listed() == ["RUNNING"]), "the job did not start")
    rack.sk("scancel", "-A", "other")
    within(15, lambda: not listed())
    left = listed()
verdict(not left, f"after `scancel -A other`, `squeue -A other` lists {left}")
