#!/usr/bin/env python3
"""docs/operating.md: by default, memory nodes use at most half of their disk's free room.

A rack is started by `up` on a disk of 2000M, and taken down. Other programs then use 1200M of that disk.
After the next `up`, with no job admitted, the memory nodes claim all that is free. So `df` shows no room in the empty
rack, and batch jobs fail. Further restarts change nothing.
Cause: `Disk::open` (memory/src/disk/mod.rs) keeps its old claim up to all the room that no other memory node claims.
Right: a job can write 20M. CONTROL=1 leaves the other programs' files out."""

import ctypes
import os
import subprocess as sp
import time

from rack import Rack, need, shell, verdict

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate /")
rack = Rack(compute=1, node_memory="128M")
disks = rack.dir / "disks"
shell(f"mkdir {disks} && mkfs.ext4 -q -m 0 {disks}.image 2000M > /dev/null")
shell(f"mount -o loop {disks}.image {disks}")


def free(folder):
    found = os.statvfs(folder)
    return found.f_bavail * found.f_frsize >> 20


with rack:
    try:
        rack.down()
        if not os.environ.get("CONTROL"):
            shell(f"fallocate -l 1200M {disks}/foreign")
        for _ in range(2):
            rack.down(), rack.up(), time.sleep(3)
            rooms = [node["details"].get("space_bytes", 0) >> 20 for node in rack.nodes("memory")]
            print(f"the disk has {free(disks)}M free, the rack {free(rack.files)}M, and memory nodes {rooms}")
        write = ["dd", "if=/dev/urandom", "of=/rack/data", "bs=1M", "count=20", "conv=fsync"]
        status, out, errors = rack.attempt("submit", "--wait", "--mem=32M", "--", *write, timeout=60)
    finally:
        rack.down(), sp.run(["umount", "-l", disks])
verdict(status == 0, f"the job gave {status}: {(out + errors)[:250]!r}")
