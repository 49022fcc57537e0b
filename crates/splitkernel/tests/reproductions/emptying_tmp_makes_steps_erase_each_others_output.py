#!/usr/bin/env python3
"""docs/slurm.md: `srun -o` works as under Slurm. docs/promise-list.md, F21: /tmp is private, and like any folder.

A script runs three steps with `-o step-%J.out`, and empties its /tmp after each. All are numbered 0, so only the last
one's output is left. The job is COMPLETED.
Cause: slurm/srun/cpus.rs, `next_step_number` counts in /tmp/.srun/steps.
Right: all three outputs are kept. CONTROL=1 spares hidden files."""

import os

from rack import Rack, verdict

clean = "rm -rf /tmp/*" if os.environ.get("CONTROL") else "find /tmp /var/tmp /dev/shm -mindepth 1 -delete"

with Rack(compute=1) as rack:
    script = f"for part in a b c; do srun -o step-%J.out echo $part; sync step-*; {clean}; done"
    rack.sk("sbatch", "--wait", "--mem=100M", "-D", "/rack", "--wrap", script)
    found = {path.name: path.read_text().strip() for path in sorted(rack.files.glob("step-*"))}
    verdict(sorted(found.values()) == ["a", "b", "c"], f"the job left {found}")
