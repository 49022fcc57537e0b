#!/usr/bin/env python3
"""Promise: the loss of a storage node is a pause, never an error (F19), and a restart costs jobs only time (R6).

One job's /tmp fills 70% of three storage nodes. Another job writes 40 files of 200 KiB. One storage node is rebooted, and is
away for 15 s. Within seconds repair has filled the two other disks to the brim, and the second job fails with ENOSPC.
`Repair::repair` (storage/storage/src/leader/repair.rs) leaves writers their sixteenth of a disk only while a chunk still has
two copies (`can_wait`). A chunk of /tmp never has, since it begins with two.
Right: the writer succeeds. CONTROL=1 reboots nobody. CONTROL=rack reboots the node, but fills the disks as far from /rack.
"""

import os
import subprocess as sp
import time

from rack import Rack, need, verdict

CONTROL = os.environ.get("CONTROL")
PATH, MEBIBYTES = ("/rack/fill", 408) if CONTROL == "rack" else ("/tmp/fill", 612)
HOLDER = f"head -c {MEBIBYTES}M /dev/urandom | split -a 4 -b 200K - {PATH} && sync {PATH}* && echo ready && cat"
WRITER = "for i in $(seq 40); do dd if=/dev/urandom of=/rack/$i bs=200K count=1 conv=fsync status=none || exit 1; sleep 0.5; done"

with Rack(compute=2, memory=2, extra=["--node-disk", "600M"]) as rack:
    holder = rack.spawn("run", "-w", "compute-0", "--", "sh", "-c", HOLDER, stdin=sp.PIPE)
    need(holder.stdout.readline() == "ready\n", "the first job failed")
    need(rack.whole(), "the rack is not whole")
    shares = [f"{node['used_bytes'] / node['capacity_bytes']:.0%}" for node in rack.nodes("storage")]
    writer = rack.spawn("run", "-w", "compute-1", "--", "sh", "-c", WRITER)
    if CONTROL != "1":
        rack.kill("storage-2")
        time.sleep(15)
        rack.start("storage-2")
    _, error = writer.communicate(timeout=120)
verdict(writer.returncode == 0, f"the disks were {', '.join(shares)} full; the writer: exit {writer.returncode} {error.strip()[-200:]}")
