#!/usr/bin/env python3
"""docs/slurm.md: `srun` inside a job starts a step, and `-o` works as under Slurm, where each step has its own number.

A job on two nodes runs a step with `-o step-%J.out`. Then each node's task starts a step with the same pattern.
The one on the second node is numbered 0 again, and empties the first step's synced output. The job is COMPLETED.
Cause: slurm/srun/cpus.rs, `next_step_number` counts in /tmp, and tasks on other nodes each begin with an empty one.
Right: all three lines are kept. CONTROL=1 puts both tasks on one node."""

import os

from rack import Rack, verdict

SCRIPT = """set -e
srun -N1 -n1 -o step-%J.out echo prepared; sync step-*
srun sh -c 'srun -N1 -n1 --overlap -o step-%J.out echo result-$SLURM_PROCID'"""

with Rack(compute=2) as rack:
    nodes = 1 if os.environ.get("CONTROL") else 2
    rack.sk("sbatch", "--wait", "--mem=100M", "-D", "/rack", "-n2", f"-N{nodes}", "--wrap", SCRIPT)
    found = {path.name: path.read_text().strip() for path in sorted(rack.files.glob("step-*"))}
    verdict(sorted(found.values()) == ["prepared", "result-0", "result-1"], f"the job left {found}")
