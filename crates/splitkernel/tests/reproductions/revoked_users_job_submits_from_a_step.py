#!/usr/bin/env python3
"""docs/operating.md: a revoked user's jobs stay, "but they can queue no others". Q13.

Some seconds after its user is revoked, a job runs `sbatch` in a step on its second node. That is accepted, and the
new job has no mark of the revocation, so it can submit others in turn. `splitkernel run -- sbatch` does the same.
Cause: leader/admission.rs, `check_is_not_revoked` goes by the time at which the caller was submitted. A step or an
attached child is a job of its own, and was submitted after the revocation.
Right: it is refused. With CONTROL=1 the script calls `sbatch` itself."""

import os
import time

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}
OPTIONS = "--parsable --mem=64M -D /rack -o /dev/null"
STEP = (
    ""
    if os.environ.get("CONTROL")
    else 'srun -n1 -w "$(scontrol show hostnames | tail -n 1)"'
)
SCRIPT = f"echo > ready; until [ -e go ]; do sleep 0.2; done; {STEP} sbatch {OPTIONS} -J heir --wrap 'sleep 300'"

with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    job = rack.sk("sbatch", *OPTIONS.split(), "-N2", "--wrap", SCRIPT, **USER).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    rack.sk("credentials", "--revoke", 2001)
    time.sleep(8)
    (rack.files / "go").touch()
    rack.attempt("wait", job)
    heirs = rack.sk("squeue", "-h", "-o", "%i %u %T", "-n", "heir").splitlines()
    verdict(
        not heirs, f"8 s after the revocation, the user's job has queued these: {heirs}"
    )
