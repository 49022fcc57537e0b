#!/usr/bin/env python3
"""Q6: no job starts while it is held.

A queued `srun` is stopped by Ctrl-Z, and its user then runs `scontrol hold` on its job. After `bg`, the job starts
though nobody has released it.
Right: it stays held. With CONTROL=1 `srun` is not stopped."""

import os
import signal
from pathlib import Path

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:

    def waiting():
        return rack.sk("squeue", "-h", "-t", "PD", "-o", "%i").strip()

    first = rack.sk(
        "sbatch",
        "--parsable",
        "--mem=64M",
        "--exclusive",
        "--wrap",
        "sleep 300",
        cwd=rack.files,
    ).strip()
    need(within(30, lambda: not waiting()), "the first job did not start")
    srun = rack.spawn("srun", "--mem=64M", "touch", "/rack/ran", process_group=0)
    need(within(30, waiting), "srun did not wait")
    if not os.environ.get("CONTROL"):
        srun.send_signal(signal.SIGTSTP)
        stat = Path(f"/proc/{srun.pid}/stat")
        need(within(30, lambda: ") T " in stat.read_text()), "srun did not stop")
    rack.sk("scontrol", "hold", waiting())
    srun.send_signal(signal.SIGCONT)
    rack.sk("scancel", first)
    need(within(30, lambda: "stopped command" not in rack.sk("jobs")), "srun did not go on")
    has_run = within(3, (rack.files / "ran").exists) or not waiting()
    verdict(not has_run, f"the held job has run: {has_run}")
