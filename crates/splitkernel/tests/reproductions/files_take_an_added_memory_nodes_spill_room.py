#!/usr/bin/env python3
"""Promises: "Storage nodes on the same file system leave that room free" (docs/operating.md), and an admitted job has room for its whole reservation (J7).

A memory node is added to a rack with no restart of the others, as the manual says. All nodes share one file system.
Right: the storage nodes have less room for files, by what the new node may spill.
"""

import ctypes
import re
import shutil
import socket
import subprocess as sp

from rack import Rack, need, shell, verdict, within

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate /")
rack = Rack(compute=1, memory=2, node_memory="32M")
disks, settings = rack.dir / "disks", rack.dir / "rack.toml"
shell(f"mkdir {disks} && mkfs.ext4 -q -m 0 {disks}.image 2000M > /dev/null && mount -o loop {disks}.image {disks}")


def add(name):
    model = re.search(r"(?s)\[nodes.memory-0\].*?(?=\n\[|\Z)", settings.read_text())[0].replace("memory-0", name)
    with socket.create_server(("127.0.0.3", 0)) as free:
        entry = re.sub(r'address = ".*"', f'address = "127.0.0.3:{free.getsockname()[1]}"', model)
    settings.write_text(f"{settings.read_text()}\n{entry}\n")
    rack.sk("credentials"), rack.start(name)


def leave_room_for(memory_nodes):
    """Each memory node may spill about 170M, and the storage nodes leave 256M besides."""
    free, for_files = (shutil.disk_usage(folder).free >> 20 for folder in (disks, rack.files))
    return 0 < for_files < free - 256 - 150 * memory_nodes


with rack:
    try:
        need(within(30, lambda: leave_room_for(2)), "the first nodes' room is not left free")
        add("memory-2")
        need(rack.whole(), "the added node did not join")
        is_left = within(30, lambda: leave_room_for(3))
    finally:
        rack.down(), sp.run(["umount", "-l", disks])
verdict(is_left, f"the added node's room is {'left free' if is_left else 'offered to files'}")
