#!/usr/bin/env python3
"""Promises: restarting a memory node costs jobs only time (R6), and an admitted job has room for its whole reservation (J7).

All nodes share one file system, as with `up`, and files take part of the room that the memory nodes' claims leave them.
Right: each memory node has as much room after a restart as before, unless another program has taken that room.
"""

import ctypes
import os
import subprocess as sp

from rack import Rack, need, shell, verdict, within

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate /")
rack = Rack(compute=1, node_memory="64M")
disks = rack.dir / "disks"
shell(f"mkdir {disks} && mkfs.ext4 -q -m 0 {disks}.image 2000M > /dev/null && mount -o loop {disks}.image {disks}")


def rooms():
    def now():
        return [node["details"].get("space_bytes", 0) >> 20 for node in rack.nodes("memory")]

    need(rack.whole() and within(30, lambda: all(now())), "the rack is not whole")
    return now()


def restart(name):
    pid = rack.kill(name)
    need(within(30, lambda: not os.path.exists(f"/proc/{pid}/exe")), "the node is still there")
    need(within(30, lambda: any(node["name"] == name and node["state"] != "up" for node in rack.nodes("memory"))), "the node is still up")
    rack.start(name)
    return rooms()


with rack:
    try:
        before = rooms()
        rack.sk("run", "--mem", "64M", "--", "sh", "-c", "head -c 30M /dev/urandom > /rack/data")
        after = restart("memory-0")
        shell(f"fallocate -l 1200M {disks}/foreign")
        squeezed = restart("memory-0")
    finally:
        rack.down(), sp.run(["umount", "-l", disks])
verdict(after == before and squeezed[0] < before[0] * 0.7, f"the nodes had {before} MiB, then {after}, and on a filled disk {squeezed}")
