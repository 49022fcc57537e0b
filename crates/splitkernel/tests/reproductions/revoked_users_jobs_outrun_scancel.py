#!/usr/bin/env python3
"""docs/operating.md: a revoked user's jobs stay only "until you run `scancel --user alice`".

A user's jobs each keep submitting the same script. The user is revoked, and root runs `scancel --user` five times.
Each exits 0, yet the user's jobs still run afterwards.
Cause: `scancel` lists the jobs and then cancels those, so one that is submitted in between survives.
`admit` in manager/src/leader/admission.rs refuses a revoked user's job only once that has been cancelled.
Right: a job that descends from a revoked credential submits nothing. With CONTROL=1 they submit only on SIGTERM."""

import os
import time

from rack import Rack, need, verdict, within

SUBMIT = "sbatch -Q --mem 64M -o /dev/null -D /rack /rack/again"
LOOP = f"trap '{SUBMIT}; exit' TERM; sleep 1000 & wait" if os.environ.get("CONTROL") else f"while {SUBMIT}; do :; done"
user = dict(user=2001, group=2001, extra_groups=[])
with Rack(compute=1) as rack:

    def running():
        return len(rack.sk("squeue", "-h", "-t", "RUNNING", "-u", 2001).splitlines())

    rack.sk("credentials", "--user", "2001:2001")
    (rack.files / "again").write_text(f"#!/bin/sh\n{LOOP}\n")
    rack.sk(*SUBMIT.split()[:-1], rack.files / "again", **user)
    need(within(30, running), "no job started")
    rack.sk("credentials", "--revoke", 2001)
    for _ in range(5):
        time.sleep(3)
        rack.sk("scancel", "--user", 2001)
    time.sleep(3)
    left = running()
verdict(left == 0, f"after the revocation and five times `scancel --user`, {left} of the user's jobs run")
