#!/usr/bin/env python3
"""G2: a suspended job, with its steps, "goes on unharmed". J4: without a quorum, "running jobs notice nothing".

A task on a job's second node runs short steps on its own node. The job is suspended and resumed, and one of those
steps fails: "job 1 has given the step no number: it is paused, or has yet to start".
With FAULT=managers, two managers are frozen for 35 s instead. The step waits for 30 s, and fails.
Cause: slurm/srun/numbers.rs gets the number by `srun --jobid`, which needs the managers and a first node that is not
paused, and is tried only once. Right: no step fails, as before. CONTROL=1 leaves the fault out."""

import os
import signal
import time

from rack import Rack, need, verdict, within

SCRIPT = """srun sh -ec 'if [ $SLURM_PROCID = 1 ]; then
touch ready; until [ -e stop ]; do srun -N1 -n1 true; done; fi'"""

with Rack(compute=2) as rack:
    job = rack.sk("sbatch", "--parsable", "--mem=200M", "-D", "/rack", "-o", "out", "-N2", "--wrap", SCRIPT).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    if os.environ.get("CONTROL"):
        time.sleep(15)
    elif os.environ.get("FAULT") == "managers":
        managers = [rack.pid(name) for name in ("manager-0", "manager-1")]
        for how, seconds in (signal.SIGSTOP, 35), (signal.SIGCONT, 0):
            for pid in managers:
                os.kill(pid, how)
            time.sleep(seconds)
    else:
        for _ in range(25):
            if any(rack.attempt(command, job)[0] != 0 for command in ("suspend", "resume")):
                break
            time.sleep(0.5)
    (rack.files / "stop").touch()
    verdict(rack.attempt("wait", job)[0] == 0, f"the job printed {(rack.files / 'out').read_text()!r}")
