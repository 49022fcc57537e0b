#!/usr/bin/env python3
"""docs/snapshots.md: a user over a quota gets EDQUOT for writes, and "a job can always start".

Such a user runs `srun sleep 55`, which writes nothing. It is killed after about 38 s, because "its last changes to files
could not be saved". A batch script that uses `srun` ends in the same way.
Cause: slurm/srun/cpus.rs, `next_step_number` writes a byte to /tmp/.srun/steps, which is charged to the user. It is
refused when it is sent, and a job that has not heard of a lost write is killed.
Right: the job completes. CONTROL=1 uses `run`."""

import os
import time

from rack import Rack, verdict

UID = 61001
USER = {"user": UID, "group": UID, "extra_groups": []}

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", f"{UID}:{UID}")
    rack.sk("run", "--", "sh", "-c", "head -c 3000000 /dev/urandom > /rack/big", **USER)
    rack.sk("quota", "set", "--user", UID, "--bytes", "1M")
    time.sleep(3)
    command = "run" if os.environ.get("CONTROL") else "srun"
    status, _, errors = rack.attempt(command, "--mem=100M", "--", "sleep", 55, **USER)
    verdict(status == 0, f"`{command} sleep 55` gave {status}: {errors.strip()}")
