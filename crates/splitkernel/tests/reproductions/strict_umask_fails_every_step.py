#!/usr/bin/env python3
"""docs/slurm.md: Slurm's scripts run unchanged.

A user's script makes its results read-only by `umask 222`. Its `srun -o result` fails with "Permission denied".
Cause: slurm/srun/cpus.rs makes its folder in /tmp with that umask. Besides, `create` in step/streams.rs opens the
file that it has just made a second time, to empty it.
Right: the step runs. CONTROL=1 has the usual umask."""

import os

from rack import Rack, verdict

UID = 61001
USER = {"user": UID, "group": UID, "extra_groups": []}

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", f"{UID}:{UID}")
    script = f"umask {'022' if os.environ.get('CONTROL') else '222'}; srun -o result echo done"
    status = rack.attempt("sbatch", "-W", "-D", "/rack", "--mem=100M", "-o", "out", "--wrap", script, **USER)[0]
    paths = [rack.files / "out", rack.files / "result"]
    out, result = (path.read_text() if path.exists() else "" for path in paths)
    verdict(result == "done\n", f"the job gave {status} and printed {out!r}, and its step printed {result!r}")
