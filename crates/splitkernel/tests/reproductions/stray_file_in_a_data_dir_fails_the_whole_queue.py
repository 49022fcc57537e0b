#!/usr/bin/env python3
"""One machine's trouble fails no queued job, and `status` names the machine.
A storage node's data_dir also exists on one compute machine, and somebody puts a file there, so that node can start no jobs. They must run on the other node,
as first attempts. Once the file is gone, the node must serve again. CONTROL=1 puts no file there."""
import os
import subprocess as sp
import tempfile
from pathlib import Path

from rack import SK, Rack, need, verdict, within

CONTROL = bool(os.environ.get("CONTROL"))
with tempfile.TemporaryDirectory(dir="/var/tmp") as machine, Rack(compute=2) as rack:
    # Only compute-1 has this folder, in a mount namespace of its own, and only its copy of rack.toml names it.
    settings, stray = (rack.dir / "rack.toml").read_text(), Path(machine, "notes.txt")
    need('"disks/storage-0"' in settings, "rack.toml has another form")
    pid = rack.kill("compute-1")
    need(within(60, lambda: not os.path.exists(f"/proc/{pid}/exe")), "the node did not stop")
    (rack.dir / "rack.toml").write_text(settings.replace('"disks/storage-0"', '"/mnt"'))
    sp.run(["unshare", "-m", "sh", "-c", f"mount --bind {machine} /mnt && exec {SK} start compute-1"], env=rack.env, check=True)
    (rack.dir / "rack.toml").write_text(settings)
    need(rack.whole(), "the rack is not whole")
    rack.sk("run", "-w", "compute-1", "--", "true")

    def submit(*options):
        return rack.sk("sbatch", "--parsable", "--mem=64M", "-D", "/rack", "-o", "/dev/null", *options, "--wrap", "true").strip()

    if not CONTROL:
        stray.touch()
    array, bound = submit("-a", "1-12"), submit("-w", "compute-1")
    need(rack.attempt("wait", array, timeout=80)[0] is not None, "the jobs did not end")
    is_named = CONTROL or within(30, lambda: rack.node("compute-1")["state"] == "sick" and "notes.txt" in str(rack.status()["problems"]))
    stray.unlink(missing_ok=True)
    need(rack.attempt("wait", bound, timeout=60)[0] is not None, "the node did not serve again")
    ends = rack.sk("sacct", "-nPXD", "-j", f"{array},{bound}", "-o", "State,Restarts").split()
    verdict(is_named and ends == ["COMPLETED|0"] * 13, f"status named the node: {is_named}; the jobs: {ends}")
