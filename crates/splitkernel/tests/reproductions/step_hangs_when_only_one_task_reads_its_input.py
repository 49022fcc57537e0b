#!/usr/bin/env python3
"""docs/slurm.md: Slurm's scripts run unchanged.

`srun -n2 program < input`, where only task 0 reads the input and task 1 waits for its result, hangs for ever once the
input is a little over 64 KiB. Slurm has 1,024 buffers for such input (STDIO_MAX_FREE_BUF), which hold about 1 MiB.
Cause: slurm/srun/step/streams.rs, `broadcast` writes each piece to every task's pipe before it reads the next.
Right: the job completes with 200 KiB of input. CONTROL=1 has 20 KiB."""

import os

from rack import Rack, verdict

TASK = 'if [ $SLURM_PROCID = 0 ]; then wc -c; touch done; else until [ -e done ]; do sleep 0.2; done; fi'

with Rack(compute=1) as rack:
    (rack.files / "input").write_text("0123456\n" * (2560 if os.environ.get("CONTROL") else 25600))
    options = ["--parsable", "--mem=100M", "-D", "/rack", "-n2"]
    job = rack.sk("sbatch", *options, "--wrap", f"srun sh -c '{TASK}' < input").strip()
    status, _, errors = rack.attempt("wait", job, timeout=30)
    verdict(status == 0, f"`wait` gave {status}: {errors}")
