#!/usr/bin/env python3
"""docs/operating.md: a revoked user's jobs "can queue no others", and stay only "until you run `scancel --user alice`".
J19: jobs that are cancelled together never start.

An array's first task requeues the second from its handler for SIGTERM.
The user is revoked, and `scancel --user` exits with 0. Yet the second task starts again, and runs on.
Cause: leader/mod.rs takes `RequeueEnded` from a job that is cancelled, or whose credential is revoked.
Right: it is refused, as that job's `sbatch` is. With CONTROL=1 the task retries by `sbatch`."""

import os
import time

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}
OPTIONS = "--parsable --mem=64M -D /rack -o /dev/null"
RETRY = f"sbatch {OPTIONS} --wrap 'sleep 300'" if os.environ.get("CONTROL") else "scontrol requeue ${SLURM_ARRAY_JOB_ID}_2"
SCRIPT = f"retry() {{ sleep 2; {RETRY}; exit; }}; [ $SLURM_ARRAY_TASK_ID = 1 ] && trap retry TERM; sleep 300 & wait"

with Rack(compute=2) as rack:

    def running():
        return rack.sk("squeue", "-h", "-o", "%i", "-t", "RUNNING", "-u", 2001).split()

    rack.sk("credentials", "--user", "2001:2001")
    rack.sk("sbatch", *OPTIONS.split(), "-a", "1-2", "--wrap", SCRIPT, **USER)
    need(within(30, lambda: len(running()) == 2), "the tasks did not start")
    rack.sk("credentials", "--revoke", 2001)
    time.sleep(2)
    rack.sk("scancel", "--user", 2001)
    time.sleep(12)
    verdict(not running(), f"after the revocation and `scancel --user`, these jobs run: {running()}")
