#!/usr/bin/env python3
"""G4: "A moved job gives the output that it would have given". `srun` is to need no quota.

A user is over a quota. Their script runs two steps, which write nothing, and completes. If it is moved between them,
the second fails with EDQUOT.
Cause, by reading: slurm/srun/cpus.rs makes a lock file in /tmp for each CPU, and after a move such new files are refused.
Right: it completes. CONTROL=1 does not move it."""

import os
import time

from rack import Rack, verdict

USER = {"user": 2001, "group": 2001, "extra_groups": []}

with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.sk("run", "--", "sh", "-c", "cd /rack; touch a b c", **USER)
    (out := rack.files / "roots").touch()
    out.chmod(0o666)
    rack.sk("quota", "set", "--user", 2001, "--files", 2)
    time.sleep(2)
    options = ["--parsable", "--mem=200M", "-n2", "-D", "/rack", "-o", "roots"]
    job = rack.sk("sbatch", *options, "--wrap", "srun -n1 true; sleep 4; srun true", **USER).strip()
    if not os.environ.get("CONTROL"):
        time.sleep(1)
        rack.sk("move", job)
    verdict(rack.attempt("wait", job)[0] == 0, f"the job printed {out.read_text()!r}")
