#!/usr/bin/env python3
"""docs/slurm.md: scripts run unchanged, so every task of a step has the environment of its `srun`.

A script sets HOME to a project's folder in /rack, which is another user's, to use the settings there. The task on the
first node reads those. The task on the second has the user's own home, reads other settings, and the job is COMPLETED.
A TMPDIR below /tmp is dropped there too.
Cause: a step's part on another node is started as a new job, so compute/src/init/home.rs, `find` and
compute/src/program.rs, `describe_job` rewrite its variables as if they came from a login machine.
Right: both tasks print the same. CONTROL=1 puts both on one node."""

import os

from rack import Rack, verdict

SCRIPT = """echo personal > ~/.settings
export HOME=/rack/project TMPDIR=/tmp/work
srun sh -c 'echo $(cat ~/.settings) TMPDIR=$TMPDIR'"""

with Rack(compute=2) as rack:
    project = rack.files / "project"
    project.mkdir()
    (project / ".settings").write_text("project\n")
    os.chown(project, 61001, 61001)
    nodes = 1 if os.environ.get("CONTROL") else 2
    rack.sk("sbatch", "--wait", "--mem=100M", "-D", "/rack", "-o", "out", "-n2", f"-N{nodes}", "--wrap", SCRIPT)
    lines = (rack.files / "out").read_text().splitlines()
    verdict(lines == ["project TMPDIR=/tmp/work"] * 2, f"the two tasks printed {lines}")
