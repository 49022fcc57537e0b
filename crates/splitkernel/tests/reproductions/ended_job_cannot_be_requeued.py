#!/usr/bin/env python3
"""docs/slurm.md lists `scontrol requeue` and `requeuehold` as the same as Slurm's, which "requeue a running, suspended or finished" batch job.
That is the usual way to retry an array's failed tasks. Here it is refused for any job that has ended, even a second ago and while its array goes on.
So the task cannot be run again, and the array's `afterok` dependent is cancelled. "Not the same" does not name this.
Right: the task runs again, and the dependent follows."""
import os

from rack import Rack, verdict

CONTROL = bool(os.environ.get("CONTROL"))
with Rack(compute=1) as rack:
    def sbatch(*words, **more):
        return rack.sk("sbatch", "--parsable", "--mem=64M", *words, cwd=rack.files, **more).strip()

    def state(job):
        return rack.sk("sacct", "-nPX", "-o", "State", "-j", job).strip()

    first_try = "true" if CONTROL else "false"
    array = sbatch("-a", "1-2", "--wrap", f'if [ $SLURM_ARRAY_TASK_ID = 2 ]; then sleep 6; elif [ -z "$SLURM_RESTART_COUNT" ]; then {first_try}; fi')
    last = sbatch("-d", f"afterok:{array}", "--wrap", "true")
    rack.attempt("wait", f"{array}_1")
    errors = "" if CONTROL else rack.attempt("scontrol", "requeue", f"{array}_1")[2]
    rack.attempt("wait", last)
    verdict(state(last) == "COMPLETED", f"the task is {state(array + '_1')}, and the dependent {state(last)}. {errors.strip()}")
