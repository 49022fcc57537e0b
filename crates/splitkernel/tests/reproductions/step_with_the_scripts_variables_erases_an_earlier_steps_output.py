#!/usr/bin/env python3
"""docs/slurm.md: `srun -o` works as under Slurm, where each step has its own number.

A script on two nodes hands its variables to its tasks, as a driver does with `env=` for its workers' commands. Each task starts
a step with just those. The one on the second node is numbered 0 again, and empties the first step's synced output.
Cause: slurm/srun/numbers.rs, `head` needs a variable that only the tasks on other nodes have.
Right: all three lines are kept. CONTROL=1 adds the script's variables to the task's own."""

import os

from rack import Rack, verdict

SCRIPT = f"""set -e
srun -N1 -n1 -o step-%J.out echo prepared; sync step-*
export -p > variables
srun env {"" if os.environ.get("CONTROL") else "-i"} sh -c '. ./variables; srun -N1 -n1 --overlap -o step-%J.out echo result'"""

with Rack(compute=2) as rack:
    rack.sk("sbatch", "--wait", "--mem=100M", "-D", "/rack", "-n2", "-N2", "--wrap", SCRIPT)
    found = {path.name: path.read_text().strip() for path in sorted(rack.files.glob("step-*"))}
    verdict(sorted(found.values()) == ["prepared", "result", "result"], f"the job left {found}")
