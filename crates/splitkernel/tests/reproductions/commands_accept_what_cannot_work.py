#!/usr/bin/env python3
"""Settings that cannot work are refused, the last of --me and -u wins, and a hangup ends a mount as SIGTERM does."""

import os
import signal
import tempfile

from rack import Rack, need, verdict, within

signal.signal(signal.SIGHUP, signal.SIG_DFL)
with Rack(compute=1) as rack, tempfile.TemporaryDirectory(dir="/var/tmp") as point:
    settings, holds = rack.dir / "rack.toml", {}
    job = rack.sk("sbatch", "--parsable", "--hold", "--mem=64M", "--wrap", "true", cwd=rack.files).strip()
    rack.attempt("scancel", "--me", "-u", "nobody")
    holds["--me -u"] = rack.sk("squeue", "-h", "-o", "%i", "-u", "nobody", "--me").strip() == job

    mount = rack.spawn("mount", point)
    need(within(30, lambda: os.path.ismount(point)), "the mount did not start")
    mount.send_signal(signal.SIGHUP)
    holds["SIGHUP"] = mount.wait(40) == 0
    if not holds["SIGHUP"]:
        os.system(f"umount -l {point}")

    before = settings.read_text()
    settings.write_text(before.replace("[mounts]", '[mounts]\n"/data" = "/rack/datasets"'))
    holds["[mounts]"] = "leave `/rack/` out" in rack.attempt("status")[2]
    settings.write_text(before)
    holds["--node-memory"] = "too small" in rack.attempt("up", "--node-memory", "16M")[2]
    verdict(all(holds.values()), str(holds))
