#!/usr/bin/env python3
"""N48, J9: Slurm's scripts run unchanged, and `srun` ends with its tasks.

A driver blocks SIGCHLD, as for `sigwait` or a signalfd, and runs `srun sleep 0.3`, which inherits that mask. It never returns.
Likely cause: `wait_for` in commands/slurm/srun/step/tasks.rs waits for a SIGCHLD handler, and nothing unblocks the signal.
Right: it returns at once. CONTROL=1 blocks nothing."""

import os

from rack import Rack, verdict

JOB = r"""
import signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [] if sys.argv[1] else [signal.SIGCHLD])
try:
    print("exit", subprocess.call(["/run/splitkernel-bin/srun", "-n1", "sleep", "0.3"], timeout=15))
except subprocess.TimeoutExpired:
    print("srun still ran after 15 s")
"""

with Rack(compute=1) as rack:
    output = rack.sk("run", "--", "/usr/bin/python3", "-c", JOB, os.environ.get("CONTROL", "")).strip()
    verdict(output == "exit 0", output)
