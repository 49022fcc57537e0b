#!/usr/bin/env python3
"""J9: "`wait` succeeds only if all jobs did", and `sbatch --wait` returns when its job has ended.

An array's first task ends, and `scontrol requeue ID_1` runs it again. It empties its result, works on, and fails.
`sbatch --wait` and `wait` both exit with 0 while that task is still running, so what follows them reads an empty file.
Cause: commands/wait.rs, `for_jobs` looks at each task once, and takes an end as final, which it no longer is.
Right: they wait until all tasks have ended at once, and fail. CONTROL=1 requeues the task while it still runs."""

import os
import time

from rack import Rack, need, verdict, within

CONTROL = bool(os.environ.get("CONTROL"))
SCRIPT = f"""if [ $SLURM_ARRAY_TASK_ID = 2 ]; then until [ -e again ]; do sleep 0.2; done
elif [ -z "$SLURM_RESTART_COUNT" ]; then echo first > result; sleep {60 if CONTROL else 0}
else : > result; touch again; sleep 6; exit 1; fi"""

with Rack(compute=2) as rack:
    first = rack.spawn("sbatch", "--wait", "--parsable", "--mem=64M", "-D", "/rack", "-a", "1-2", "--wrap", SCRIPT)
    array = first.stdout.readline().strip()
    second = rack.spawn("wait", array)
    need(within(30, (rack.files / "result").exists), "the task did not start")
    time.sleep(2)
    rack.sk("scontrol", "requeue", f"{array}_1")
    codes = [first.wait(60), second.wait(60)]
    state = rack.sk("sacct", "-nPX", "-o", "State", "-j", f"{array}_1").strip()
verdict(0 not in codes, f"`sbatch --wait` and `wait` exited with {codes}, while task 1 was {state}")
