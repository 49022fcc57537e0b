#!/usr/bin/env python3
"""docs/slurm.md: `srun` inside a job starts a step.

Root's job becomes another user, as a container's entry point does, and calls `srun`. That says only "Permission denied".
Cause: file-client/src/names/scratch.rs makes the file of steps with mode 0600, for the job's owner.
Right: the step runs, as it did while the count was in /tmp. CONTROL=1 stays root."""

import os

from rack import Rack, verdict

user = 0 if os.environ.get("CONTROL") else 2001

with Rack(compute=1) as rack:
    script = f"setpriv --reuid {user} --regid {user} --clear-groups srun echo ran"
    rack.attempt("sbatch", "--wait", "--mem=100M", "-D", "/rack", "-o", "out", "--wrap", script)
    output = (rack.files / "out").read_text()
    verdict(output == "ran\n", f"the job printed {output!r}")
